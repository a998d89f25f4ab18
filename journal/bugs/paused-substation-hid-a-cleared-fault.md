# A paused substation hid a fault that main protection cleared

- **Found by** an independent tester (a model). Release 0.7.0 has it too.
- **Steps:** the trip delay is 100 ms. One end's process is paused for 150 to 200 ms. Meanwhile main protection clears a bolted `ag` fault of the line with one pole.
- **Symptom:** 6 of 6 faults had no row, in a `complete` answer.
- **Cause:** the resumed process sends every tick, so its coverage has no gap. The fault's records came over 64 ms after the other end's, which the `RecordStore` had dropped. A later healthy tick then cancelled the candidate.
  Without a trip delay, the window closes before that can happen.
- **Fix:** a late record of a delayed branch that the store cannot pair is paired in the [`IdleRecordHistory`](../late-records.md). If that shows a fault, it confirms a `missing_frames` refusal, unless the fault gets another report.
- **Cost:** such a fault reads `refused`, not `cleared_by_main`. Zones without a trip delay are unaffected.
- **Test:** `simulated_history.FaultInLateFrames.HasARowIfItEndsWithinTheTripDelay`.
