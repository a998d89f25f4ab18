# The unblock of an added line lifted the block of a removed one

**Found by:** an independent tester (a model). It came with [unmatched plant](../unmatched-plant.md), and was never released.

**Steps:** Plan a revision that removes a line and adds an unrelated one at one of its ends. Block the removed line with the running files, and deploy. Unblock the added line, which has inherited the block. Return the removed line.

**Symptom:** The returned line tripped, although nobody had unblocked it.

**Cause:** `unblock` copied an inherited order to the other running successors, and reversed it. Only the reversed order bound the line's return.

**Fix:** If the order's branch has an end that none of its successors has, `unblock` first copies it to the removed id's next generation, and prints how to lift that. The copy binds the line's return and, because each revision that continues unmatched plant renews its generation, its later successors.
It carries `kRemovedTargetOwnershipId`, without which a master still rejects an order that binds nothing. To `spec/succession.pml`, it is the copy for one more successor.

**Cost:** After a line is rerouted under a new name, or a breaker's line is cut, the area lists the copy and raises `operator_block` until it is lifted by its id. It inhibits nothing meanwhile.

**What remains:** The node files do not say which predecessors are unmatched, and the location of a bus, a feeder or a listed breaker has no ends. So the unblock of an unrelated one in the same substation still lifts a removed one's block, as does that of added lines which together have all ends of the removed line.
`StationOrderTest.UnblockOfAnAddedBreakerKeepsTheBlockOfTheRemovedOne` is the expected failure.

**Tests:** `StationOrderTest.UnblockOfAnAddedLineKeepsTheBlockOfTheRemovedOne`, `Lineage.NextGenerationOfARemovedLineBindsOnlyItsLaterSuccessors`.
