# A block that had to follow its plant was lost with a disk

**Found by:** an independent tester (a model).

**Symptom:** After a merge of areas was planned, a bus was blocked with the running files. Its substation got a new disk during the rollout, and the bus tripped.

**Cause:** Only the substations that knew the target passed a block to its new area.

**Fix:** Every substation offers the orders of its other and former areas to its masters, which keep those on their own plant. One end of each tie line serves both areas,
so the offer precedes the rollout of the plant's substations.

Adding all those orders to the new area's table was rejected: blocks of plant that stayed behind would have raised its alarms.

**Cost:** One datagram and its receipt for each four orders, from a substation with another area to each master, once for each process.

**Test:** `OrderDistributionTest.BlockThroughOutdatedFilesSurvivesAMergeWithNewDisks`.

**Later:** [committed-zone-moves.md](../committed-zone-moves.md) replaced the inference of a zone's history, and the tests that depended on it.
