# Going back from a rollout restored a revoked operator

**Found by:** an independent tester (a model).

**Symptom:** An operator was revoked during a rollout. After the running files were restored for an abort, the key lifted a block. Settings and timers went back in the same way.

**Cause:** The planner copied the running files once, and later edits reached only the planned ones.

**Fix:** Each run of the planner writes the plan's operators into the running files. An area that the plan removes loses the keys that the other areas have lost. Refusing the edit was rejected, because a revocation must not wait. A change of settings or timers is refused once the rollout has begun.

**Cost:** Such a change waits for the commit or abort. The planner also reads the running files a second time. With 1,206 substations and a pending rollout, writing the files again took 10.7 s instead of 9.0 s, twice each on a busy host and with other changes to the planner.

**Test:** `RolloutTest.AbortRestoresNoRevokedOperator`, `ZoneOwner.RunningFilesOfARemovedAreaLoseARevokedOperator` and `ZoneOwner.BegunRolloutPermitsNoChangeThatAnAbortWouldUndo`.
