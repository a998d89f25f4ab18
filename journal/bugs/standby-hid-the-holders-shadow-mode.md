# The standby read protected while the holder was in shadow mode by its files

**Found by** an independent tester (a model), on real processes.

**Symptom.** The holder had started with `starts_in_shadow_mode`, and inhibited every trip. The standby listed no unprotected zone.

**Cause.** No message carried a master's own shadow mode.

**Fix.** The holder's nominations report it as an obstacle, which the substations pass on to the standby.

**Cost.** None: the field existed.

**Test.** `ProtectedStatus.HolderThatStartsInShadowModeIsUnprotected`.
