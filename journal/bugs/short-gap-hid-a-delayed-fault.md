# A short gap hid a fault that ended within the trip delay

- **Found by** an independent tester (a model). Release 0.7.0 has it too.
- **Steps:** the trip delay is 200 ms, and the standby is down. Main protection clears a bolted `ag` line fault with one pole after 20 ms. The primary loses one end for 40 to 55 ms, from 2 ms before the fault.
- **Symptom:** 3 or 4 of 6 faults had no row, with `complete=true` and no gap. The simulation violated P4.
- **Cause** (traced): the substation repeats the lost records, but the first healthy ones overtake them. `EpisodeTracker` ignores an older tick, and the late records, whose delay had not run out, answered the gap's candidate.
  Coverage bridges so short a gap, which also erases a substation's `no_holder`.
- **Wrong guess:** that the episode had under 8 ms of operating ticks. Reporting each episode that begins after a gap changed nothing.
- **Fix:** a late record that fills a gap, operates the differential and precedes a healthy tick confirms a `missing_frames` refusal, unless that tick has a report.
  Of 600 simulations (delays of 0, 60 and 200 ms, clearing after 12 to 35 ms, gaps of 30 to 55 ms, half with a lone master), 35 violated P4 with only the wrong guess, and none with the fix.
- **Cost:** such a fault reads `missing_frames`, not `cleared_by_main`. Zones without a trip delay are unaffected.
- **Test:** `simulated_history.FaultInShortGap.IsReportedByALoneMaster`.
