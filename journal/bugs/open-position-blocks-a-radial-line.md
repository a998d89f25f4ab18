# An open position blocks the trip of a line with one infeed

**Open for a load of 0.05 pu or less,** and otherwise fixed. It came with the [refusal of end faults](../unknown-positions.md): 0.7.0 trips both variants on time.

- **Found by:** an independent tester (a model), on real processes.
- **Steps, restrike:** Line BC feeds 80 MW of load (or 12 MW), and has a bolted `ag` fault at 100 ms. The trip delay is 100 ms. Main protection opens the feeding breaker at 140 ms, its position reads open from 145 ms,
  and pole A restrikes at 165 ms. The load's end stays closed.
- **Symptom:** No trip and no breaker-failure stage while the fault flows. BC reads `refused contradictory_evidence`, again every 190 ms. 0.7.0 trips BC after 104 ms, and the stage after 225 ms.
- **Steps, wrong position:** No trip delay and no restrike. The load is 12 MW, and the closed breaker reads open. The fault is refused as `window_closed`; 0.7.0 trips after 8 ms. With 80 MW both trip.
- **Controls:** Both variants trip with a position that reads closed. So does a restrike 10 ms earlier, whose pause holds no checkpoint.
- **Cause (read):** `may_be_end_fault` vetoes a trip if a breaker reads open, has any idle checkpoint, and the other ends' differential does not operate. An end without infeed never operates.
  The idle checkpoint may follow ones in which the same zone was faulted with that breaker closed, and any load under the pickup counts as idle. A transformer that feeds a load should show it too (not run).
- **Fix, wrong position:** If the CT has conducted without a pause, a through current of 0.02 pu at the checkpoints proves the breaker closed. After a pause it must still exceed the pickup,
  so [the opposite bug](end-fault-just-after-opening.md) is no wider. The fault trips after 8 ms again.
- **Fix, restrike:** The rule [no longer vetoes it](../end-faults-without-a-position.md). The opening then restrained the differential for 30 ms, and the new delay counted from its operation. It now counts from the tick
  at which the decaying phasor had risen again by a quarter. The line trips 110 ms after the restrike instead of 130, and the stage follows.
- **Cost:** A restrike after a pause that holds a checkpoint has its own delay, as a reclose does, so it trips 70 ms later than with 0.7.0.
- **Still open:** At or under the terminal's pickup of 0.05 pu, the CT cannot show that the breaker has not just opened, and the fault is refused. The far end's larger voltage dip would refute an end fault,
  but a second fault beside that end gives the same dip, and the healthy line would trip. The first test expects that failure at 5 MW, and a trip at 12 MW.
- **Tests:** `PositionFault.LightlyLoadedLineWithOneInfeedTripsBehindABreakerThatWronglyReadsOpen`, `LineEpisode.DelayOfARestrikeCountsFromTheReturnOfItsCurrent`.
