# An open position blocks the trip of a line with one infeed

**Open.** The rule [no longer vetoes the restrike](../end-faults-without-a-position.md), but the master still refuses its second window. It came with the [refusal of end faults](../unknown-positions.md): 0.7.0 trips both variants on time.

- **Found by:** an independent tester (a model), on real processes.
- **Steps, restrike:** Line BC feeds 80 MW of load (or 12 MW), and has a bolted `ag` fault at 100 ms. The trip delay is 100 ms. Main protection opens the feeding breaker at 140 ms, its position reads open from 145 ms,
  and pole A restrikes at 165 ms. The load's end stays closed.
- **Symptom:** No trip and no breaker-failure stage while the fault flows. BC reads `refused contradictory_evidence`, again every 190 ms. 0.7.0 trips BC after 104 ms, and the stage after 225 ms.
- **Steps, wrong position:** No trip delay and no restrike. The load is 12 MW, and the closed breaker reads open. The fault is refused as `window_closed`; 0.7.0 trips after 8 ms. With 80 MW both trip.
- **Controls:** Both variants trip with a position that reads closed. So does a restrike 10 ms earlier, whose pause holds no checkpoint.
- **Cause (read):** `may_be_end_fault` vetoes a trip if a breaker reads open, has any idle checkpoint, and the other ends' differential does not operate. An end without infeed never operates.
  The idle checkpoint may follow ones in which the same zone was faulted with that breaker closed, and any load under the pickup counts as idle. A transformer that feeds a load should show it too (not run).
- **Possible fix:** Use the far end's collapsed voltage, which an end fault would not cause. Counting fewer checkpoints as idle would widen [the opposite bug](end-fault-just-after-opening.md), which is a healthy trip.
- **Expected-failure test:** `PositionFault.LightlyLoadedLineWithOneInfeedTripsBehindABreakerThatWronglyReadsOpen`. It covers the wrong position only; the simulator has no restrike.
