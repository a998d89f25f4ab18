# A block that must follow its plant is lost with a disk

**Found by:** an independent tester (a model).

**Symptom:** After a merge of areas was planned, a bus was blocked with the running files. Its substation got a new disk during the rollout, and the bus tripped.

**Cause:** Only the substations that know the target pass a block to its new area. The other copies are ignored.

**Fix:** None yet. The others cannot tell whether the target has moved with them, so the master would have to select among their offers.

**Test:** `OrderDistributionTest.BlockThroughOutdatedFilesSurvivesAMergeWithNewDisks`, an expected failure.
