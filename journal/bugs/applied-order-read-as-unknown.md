# Zones that tripped read as `orders_unknown`

**Found by:** an independent tester (a model).

**Symptom:** It followed an upgrade from 0.4.0 with an operator removed and one master down.

**Cause:** The master had rejected a substation's order and then applied it from a second holder. It forgot the rejection only once both tables were equal.

**Fix:** The status counts only rejected blocks that the master still lacks, and no reversal that a later order has superseded. A link remembers four such blocks; with more, it reads as before.

**Cost:** About 1 KiB for each link.

**Test:** `RemovedOperatorTest.OrderThatTheMasterAppliedLaterLeavesNoUnknownOrders` and `SupersededReversalOfAnEarlierRevisionLeavesNoUnknownOrders`.

A [second cause](local-block-made-all-zones-unknown.md) was fixed later.
