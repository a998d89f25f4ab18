# A stuck breaker of a bus had no row during overlapping faults

- **Found by:** the mixed campaign, seed 15000138, with two cores: 1 of 188,382 faults.
- **Symptom:** A 9 ohm bus fault had a stuck breaker, and three line faults followed within 70 ms. The stage was neither tripped nor refused.
- **Cause:** The line faults took the breaker's current for 250 ms. It returned with 0.23 pu, until remote relays cleared it 55 ms later.
  After such a pause the breaker may have reclosed, so the timer waited for a whole timeout. It reported nothing if the current ended first,
  if the trip's 500 ms of retention did, or if the current was under twice the load.
- **Fix:** The timer notes a returned current that still feeds the unbalanced bus at an undervoltage after 20 ms. In each of those three cases, the stage is then refused as `bad_quality`.
  A refusal as soon as the current returns would precede the trip of a stage whose current lasts.
- **Tests:** `BreakerMonitorTest.CurrentThatReturnsIntoAFaultedBusIsSuspectedWhateverItsDuration` and `OverlappingFaults.StuckBusBreakerIsReported`.
- **Cost:** A sound breaker without a position input that recloses onto its faulted bus within 500 ms gives the same readings, so its stage is refused unless the bus trips again.
