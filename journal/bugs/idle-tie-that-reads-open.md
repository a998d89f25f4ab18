# A tie that reads open and carries no current leaves a busbar out of the trip

- **Found by:** reading the code. **Still open.**
- **Symptom:** A selector is closed and reads open. If it closes as the fault begins, or the coupler's path has under 1.5 times a selector's impedance, the first trip omits the other busbar.
- **Cause:** A tie without current changes no CT and no VT, so the measurements are exactly those of a fault without the tie. Only the failed input differs.
- **What helps now:** A selector's double point is intermediate while it travels. That is unknown, so it needs an input that is stuck at open, and no longer one that is late.
- **Not done:** Refusing whenever such a tie fits refuses most faults of double busbars; see [the measurements](../wrong-disconnector-positions.md).
- **Tests:** The expected failures `BusbarMonitorTest.RefusesBesideATieThatClosesAtTheInceptionAndCarriesNoCurrent` and `BusbarSelectionTest.RefusesAnIdleTieBesideACouplerWithASelectorsImpedance`.
