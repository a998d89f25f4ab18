# A new or old disk lost a removed operator's orders

**Found by.** An independent tester (a model).

**How it showed.** After a key was replaced, a substation with a new disk fell back into shadow mode, and one with a
restored log kept a lifted block. Neither tripped, and the status listed no unprotected zone.

**Cause.** The substation rejected the removed key's orders, and counted as recovered all the same.

**Fix.** An order that does not verify is applied if enough nodes hold it. A recovering master needs two, which every
read quorum has of a confirmed order. It marks the orders that it has seen at a substation, and a recovering substation
takes those from the master on which it already relies for completeness. A substation that had rejected one pulls the
table again once the master reports its read quorum. A rejected unblock or `shadow off` now shows in the status.

A list of removed keys with a cut-off time was rejected: the key stays in use between planning and rollout, its owner
chooses an order's time, and files that were edited by hand have no such list. Keeping the substation at
`orders_unknown` would have ended its protection until every old unblock was given again.

**Cost.** A compromised master can now pass an invented order to a substation while that restarts, though not one that
lifts a listed operator's order. Before, it could only withhold orders there. One byte for each order in a datagram.
[A later fix](master-could-invent-an-order.md) closed that.

**Test.** `RemovedOperatorTest.*`.
