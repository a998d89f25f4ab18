# During a split, an area's block missed the zones that left

**Found by:** an independent tester (a model). Release 0.7.0 has it too.

**Steps:** Begin the split of an area, and restart its masters with the new files. Run `block --area` with the former files, or with the plan's directory. Finish the rollout.

**Symptom:** The block exited with 0, and the zones that had left tripped.

**Cause:** The command noticed a moving zone only if a master of the given files ran it, and the former files lack the new area. It saved an order in the rollout only if it had noticed one.

**Fix:** The command exits with 1 if the given files have a zone that the area has released and no longer runs. The `release` tells that zone from one that a later revision adds. With the plan's directory, an area's order is always saved in a rollout that has begun.

**Cost:** One more query if a master lacks a zone of the given files. An area's block between the deployment and the commit also binds the zones that leave it.

**Test:** `RolloutTest.AreaBlockDuringASplitFollowsTheZonesThatItsMastersNoLongerRun`.
