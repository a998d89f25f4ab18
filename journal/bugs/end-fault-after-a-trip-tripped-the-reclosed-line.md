# An end fault soon after wabp's own trip tripped the reclosed line

- **Found by:** an independent tester (a model), on real processes. 0.7.0 has it too.
- **Symptom:** The far end recloses after a transient fault, and the near breaker stays open and reads open. A fault between that breaker and its CT, within 0.5 s of the trip, tripped the healthy line.
- **Cause:** While it retains a trip, `BreakerMonitor` takes any returning current for a reclosure, and the record then reads closed. The rule so used its weaker test for closed breakers, which needs a far end with a steady current.
- **Fix:** The record has `Conduction::resumed_while_open`, and the rule treats it like any breaker that reads open.
- **Cost:** A reclosure onto a fault waits for its position if another end is closed, live and feeds nothing.
- **Test:** `PositionFault.EndFaultSoonAfterATripSparesTheLineThatItsFarEndHasReclosed`.
