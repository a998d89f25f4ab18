# A late or bouncing position cancelled the breaker-failure stage

- **Found by:** an independent tester (a model), on real processes with Sampled Values.
- **Symptom:** A breaker closed onto a fault and stuck, and its position followed 30 ms later. There was neither a stage 2 nor a refusal.
- **Cause:** Each change of the position to closed counted as a reclose, and erased the timer.
- **Fix:** It counts only if the faulted poles had no current while the position was open. The currents of single ticks show that even in a
  dead time of under a cycle.
- **Cost:** None measured.
- **Tests:** `BreakerMonitorTest.PositionEndsTheTripOnlyAfterAnInterruption`.
