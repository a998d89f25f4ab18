# The unblock of an added line lifted the block of a removed one

**Found by:** an independent tester (a model). It came with [unmatched plant](../unmatched-plant.md), and was never released.

**Steps:** Plan a revision that removes a line and adds an unrelated one at one of its ends. Block the removed line with the running files, and deploy. Unblock the added line, which has inherited the block. Return the removed line.

**Symptom:** The returned line tripped, although nobody had unblocked it.

**Cause:** `unblock` copied an inherited order to the other running successors, and reversed it. Only the reversed order bound the line's return.

**Fix:** The node files mark each unmatched predecessor with `is_unmatched`. If the order is on one, `unblock` first copies it to the removed id's next generation, and prints how to lift that. The copy binds the line's return and, because each revision that continues unmatched plant renews its generation, its later successors.
It carries `kRemovedTargetOwnershipId`, without which a master still rejects an order that binds nothing. To `spec/succession.pml`, it is the copy for one more successor.

**Cost:** After an inherited order on unmatched plant is lifted, such as on a line that was rerouted or cut into sections, the area lists the copy and raises `operator_block` until it is lifted by its id. It inhibits nothing meanwhile.

**Wrong guess:** A first fix told unmatched plant by the ends of its branch. A bus, a feeder and a listed breaker have none, and added lines can have all ends of a removed one.

**What remains:** Only the unmatched id itself has a next generation. An order on a still earlier id, which the removed plant had inherited, is lifted without a copy. This was read, not run.

**Tests:** `StationOrderTest.UnblockOfAnAddedLineKeepsTheBlockOfTheRemovedOne`, `StationOrderTest.UnblockOfAnAddedBreakerKeepsTheBlockOfTheRemovedOne`, `Lineage.NextGenerationOfARemovedLineBindsOnlyItsLaterSuccessors`.
