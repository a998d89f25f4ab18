# An unblock that was dated in the future outranked every block

**Found by.** An independent tester (a model).

**How it showed.** Suspected from the code, and shown in virtual time: a master whose clock was an hour ahead accepted
an unblock of that time, as from a command on its own host. It spread to the area, and no block of that target could be
given for an hour.

**Cause.** A master compared an order's time with its own clock, even one that it distrusted, and the later order on a
setting holds.

**Fix.** A master that distrusts its clock accepts orders only while it hears a substation, which bounds the offset to 1
s. If all clocks were wrong alike, the status lists the postdated order, the client dates the next one on that setting 1
ms after it, and the masters accept that.

**Cost.** An isolated master with a distrusted clock accepts no order. The audit trail shows the adjusted time.

**Test.** `OperatorOrderTest.MasterWhoseClockIsFarAheadRejectsAnUnblockOfThatTime`,
`OrderThatIsDatedInTheFutureCanBeReplaced`, and `AdminService.OrderIsDatedAfterAPostdatedOneOnItsSetting`.
