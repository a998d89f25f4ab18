# A lifted block returned after a merge

**Found by:** an independent tester (a model).

**Symptom:** A substation left an area while a line was blocked. The operator who then lifted the block was removed. After a later merge the block was in force again.

**Cause:** The substation offered its outdated copy, and the master could not verify the unblock.

**Fix:** An offer names the revision in which the substation left the order's area, and does not count for plant that moved later.
Accepting an unverifiable unblock from two substations was rejected: they could then lift a block at a running master.

**Cost:** 16 bytes an offer.

**Test:** `OrderDistributionTest.SubstationThatLeftAnAreaEarlierRevivesNoBlockAtAMerge`.

**Later:** [committed-zone-moves.md](../committed-zone-moves.md) replaced the inference of a zone's history, and the tests that depended on it.
