# An end fault that saturated a CT tripped the healthy bus

- **Found by:** a developer (a model), as the only failed run of `wabp campaign --class station_positions --runs 100` (seed 87).
- **Symptom:** A bus tripped for a fault between an open breaker and its CT, on the line's side. The trip opened healthy breakers and omitted the line's. No input had failed, although the first report guessed so.
- **Cause:** Much of the fault's current passed through the bus to the station's other bay. The open breaker's CT unbalanced the onset, so the differential never took the event for an external one.
  After 10 ms a CT of the through current saturated, and its error reached half of the mismatch (18.8 of 36.3 pu). `BusCurrentCheck` then held the mismatch for the bus's own.
- **Fix:** While an open breaker's CT has a current, a second pair of differentials runs without that CT, and must operate too. It sees a balanced onset, and restrains as in any external fault.
- **Rejected:** A larger share than half only moves the limit, since a saturated CT can lose all of its current. Blocking the bus while that CT conducts would blind it beside an earthed line.
- **Cost:** Such a bus runs four differentials instead of two while that current flows.
- **Test:** `PositionCampaign.EndFaultThatSaturatesTheOtherCtsSparesTheBus`.
