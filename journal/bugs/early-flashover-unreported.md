# A flashover just after the interruption had no row

- **Found by:** a developer's random transient cases, in 3 of 3,005.
- **Symptom:** A line's pole flashed over 20 to 35 ms after it had parted, and fed 10 pu for 130 ms. There was no second row and no stage.
- **Cause:** The timer ended at the first tick with an open position and no current. A returning current counts as a new fault only after 20 ms without one.
  A shorter pause of the phasors met neither rule.
- **Fix:** The timer of an open breaker runs for those 20 ms.
- **Test:** `BreakerMonitorTest.FlashoverAfterAnyPauseIsAFailureOrEndsTheTrip`.
- **Cost:** None: the stage still needs a confirmed current at the timeout.
