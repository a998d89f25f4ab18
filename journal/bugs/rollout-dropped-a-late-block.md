# A rollout dropped a block that was given after the revision

**Found by:** an independent tester (a model); the breaker variant from reading.

**Symptom:** A zone was blocked through outdated files while a revision that moves it to another area awaited its rollout. After the rollout
the new owner listed no block. A breaker's block could be lost likewise, if its substation then got a new disk.

**Cause:** Only the planner looked for blocks of plant that changes its area, and the order came later. Orders never passed between areas.

**Fix:** A substation adds each block of its plant to the table of every area that can trip that plant, from where it spreads like any order. It also
reads the orders of areas that it has left from its log. Of two orders with one time an area prefers its own,
so the transfer never displaces the order that the same command gives to it. Refusing outdated files cannot work: the running nodes do not know of the revision.

**Cost:** A substation that misses an unblock and then leaves the area brings the block back, unless a neighbor holds the unblock. The status lists it.

**Test:** `BlockTransferTest.*` and `OrderDistributionTest.ZoneBlockThroughOutdatedFilesSurvivesThePendingRollout`.

**Later:** [committed-zone-moves.md](../committed-zone-moves.md) replaced the inference of a zone's history, and the tests that depended on it.
