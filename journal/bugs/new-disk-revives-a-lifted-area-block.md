# A substation with a new disk applied a lifted block of its area

**Found by:** an independent tester (a model), on real processes.

**Steps:**

1. One operator blocks an area.
2. A tie line moves, which raises the plan's revision.
3. A second operator unblocks the area. The order is confirmed, and that operator is then removed from every node.
4. The standby master stops, and a substation restarts with an empty disk.

**Symptom:** The substation's zones read `orders_unknown`, and a fault on one of its lines is `inhibited`, although no node had the block in force. With both orders under one
revision, the trip is `on_time`.

**Cause:** `get_table_key()` keeps an area's order for each revision, so the lifted block stays in the table and is replicated. The substation verifies and applies it. It cannot verify
the unblock, and `OrderReplica::add_holder()` lets such an order lift a verified one only if both masters offer it.

**Fix:** An area's reversal removes that area's earlier blocks of every revision from the table, and a table accepts none of them afterwards. They covered no zone any more, so nothing
is armed by that. It replaces the mark that a substation put on a lifted order in its offers.

**Cost:** None: no format changes, and tables hold fewer orders.

**Test:** `RemovedOperatorTest.EmptyDiskDoesNotReviveAnAreaBlockOfAnEarlierRevision`.
