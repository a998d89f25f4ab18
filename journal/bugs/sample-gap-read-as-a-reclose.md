# A gap in the samples after a trip read as a reclose

- **Found by** an independent tester (a model), who dropped 8 ms of one end's Sampled Values while its breaker opened.
- **Symptom:** the line had the row `on_time`, and 54 ms later the row `refused`, `window_closed`.
- **Cause:** the record of an invalid reading has no position, so the count of closed breakers fell and rose again. The window tracker took the rise for a reclose onto the fault.
  The first guess, that unusable checkpoints passed for a dead time, was wrong.
- **Fix:** the tracker compares the positions before and after such records.
- **Test:** `area.Milliseconds/SampleGapAfterTrip.*`. Without the fix, the gap at 30 ms fails.
