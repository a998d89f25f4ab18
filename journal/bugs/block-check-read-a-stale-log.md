# A revision's block check read a stale log

**Found by:** an independent tester (a model).

**Symptom:** A blocked line got new ids and was armed, because the log of an earlier trial run showed no block.

**Cause:** Any local log stood in for a master that did not answer.

**Fix:** Only masters that answer, know the orders and have a working disk count. Local logs count if both masters are on loopback and their ports are free. A stopped loopback master whose data directory is elsewhere still cannot be told from one that never ran. The planner then accepts the revision, but [the block binds what replaces its plant](../unmatched-plant.md), so it is not lost.

**Cost:** A revision that needs the check stops while no master of the area answers.

**Test:** `ReleasedPlan.ItsLogDoesNotVouchForAMasterThatRunsElsewhere`. `ZoneOwner.BlockOfAStoppedLoopbackMasterThatRanElsewhereBindsTheReplacementOfItsLine` replaced an expected failure that asked for a refusal, for which the planner has no evidence.
