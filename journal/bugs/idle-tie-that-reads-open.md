# A tie that reads open and carries no current leaves a busbar out of the trip

- **Found by:** reading the code. **Still open.**
- **Symptom:** A selector is closed and reads open. If it closes as the fault begins, or the coupler's path has under 1.5 times a selector's impedance, the first trip omits the other busbar.
- **Cause:** A tie without current changes no CT and no VT, so the measurements are exactly those of a fault without the tie. Only the failed input differs.
- **What helps now:** A selector's double point is intermediate while it travels. That is unknown, so it needs an input that is stuck at open, and no longer one that is late.
- **Not done:** Refusing whenever such a tie fits refuses most faults of double busbars; see [the measurements](../wrong-disconnector-positions.md).
- **Attempts to refute that:**

  | Idea | Result |
  |---|---|
  | The busbars' voltages | The closed coupler already makes them equal, and a branch without current has no drop |
  | The tie's share of the load, or the increments of its closing | Both are in use. They show a tie that carries anything, and this one carries nothing |
  | A higher harmonic or the DC offset, which may divide differently | Only if the two paths differ in X/R, which the plan does not know. They may be equal |
  | Trip the coupler first, and then judge again | Right in both cases, but it adds a breaker's opening time to every busbar fault |
  | Trip both busbars whenever a tie fits | A healthy trip in the ordinary case |

  The fault with the tie and the one without it give the same inputs until a breaker opens, so every rule treats them alike. It can omit a busbar in the rare one, or refuse or overtrip in the common one.
- **What the omission costs:** The first trip opens no breaker of healthy plant. Once the coupler is open the tie conducts, and the other busbar gets its own window 10 ms after the phasors have settled.
  That is sooner than the remote backup to which a refusal would leave both cases.
- **Tests:** `BusbarMonitorTest.TieThatReadsOpenGivesTheOtherBusbarAWindowOnceTheCouplerHasOpened`, and the expected failures `BusbarMonitorTest.RefusesBesideATieThatClosesAtTheInceptionAndCarriesNoCurrent` and `BusbarSelectionTest.RefusesAnIdleTieBesideACouplerWithASelectorsImpedance`.
