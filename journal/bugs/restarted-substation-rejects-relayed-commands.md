# A restarted substation rejects the relayed commands of a lone master

**Found by** an independent tester (a model). It came with [the binding of commands to a process](stale-command-executed-after-a-backward-step.md), and was never released.

**Steps.** Cut only the direction from the standby to a substation. Restart that substation, and later kill the primary.

**Symptom.** The substation rejects each relayed command as `unproven_epoch`, for as long as the cut and the outage last. The status lists its zones as unprotected.

**Cause.** A master learns a process's id only from the answer to its own direct proposal, so the standby keeps the former one.

**Open.** The id should travel in the heartbeat too. The binding stays meanwhile, because without it a stale command can trip.

**Test** (expected failure). `KnownMisses.RestartedSubstationExecutesTheRelayedCommandOfALoneMaster`.
