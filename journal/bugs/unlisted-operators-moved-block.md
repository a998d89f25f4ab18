# A moved block of an operator whom the new area does not list

**Found by** an independent tester (a model), on real processes.

**Symptom.** A tie line is blocked between a revision and its rollout, and its new area lists another operator. One end, which no longer serves the former area, loses its disk and then trips the line.
With an area's block instead, all zones of that end read `orders_unknown` although the others trip, and the former area's unblock does not rearm the line.

**Cause.** The new area's masters cannot verify the block, so only the substations keep it. `OfferedOrders::add_orders` drops it, but counts the former area's orders as transferred.

**Fixed** by [committed-zone-moves.md](../committed-zone-moves.md): the commit signs the block again with a key that the new area lists.

**Test.** `MovedZoneTest.BlockFollowsTheZoneIntoAnAreaThatDoesNotListItsOperator`.
