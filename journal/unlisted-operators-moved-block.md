# A moved block of an operator whom the new area does not list

**Found by** an independent tester (a model), on real processes. Open.

**Symptom.** A tie line is blocked between a revision and its rollout, and its new area lists another operator. One end, which no longer serves the former area, loses its disk and then trips the line.
With an area's block instead, all zones of that end read `orders_unknown` although the others trip, and the former area's unblock does not rearm the line.

**Cause.** The new area's masters cannot verify the block, so only the substations keep it. `OfferedOrders::add_orders` drops it, but counts the former area's orders as transferred.

**Not fixed**, for lack of time. A master could withhold its commands for the target of such a block. Until then, list the former area's operators in the new area before the rollout.

**Test.** None. In the area harness, both ends of a tie line serve both areas, and an attempt there did not trip.
