# The printed rollout of a master's new address could not be followed

**Found by:** an independent tester (a model).

**Symptom:** The standby stayed unfit at its new address, so the handover failed. The next printed step restarted the only working master.

**Cause:** Both masters preceded the substations, which still sent to the old address.

**Fix:** The master that keeps its address comes last.

**Test:** `DeployablePlan.ThePeerOfAMovedMasterIsReplacedLast`.
