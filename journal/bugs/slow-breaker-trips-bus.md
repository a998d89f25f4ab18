# A breaker that interrupted just before its timeout tripped its bus

- **Found by:** an independent tester (a model), on real processes with Sampled Values.
- **Symptom:** The last pole interrupted 14 ms before the timer expired, and stage 2 still tripped.
- **Cause:** The stage used the phasors, which hold a current for a cycle. The effective timeout was 99 ms instead of 120.
- **Fix:** A failure begins only if a faulted pole's own current of the last 3 ticks exceeds the detector too.
- **Cost:** None measured.
- **Tests:** `BreakerMonitorTest.InterruptionShortlyBeforeTheTimeoutIsNoFailure`.
