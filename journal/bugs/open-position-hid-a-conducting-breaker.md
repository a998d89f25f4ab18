# With a trip delay, a breaker that opened without interrupting got no backup

- **Found by:** an independent tester (a model), on real processes with Sampled Values.
- **Symptom:** Main protection opened a breaker's mechanism, and one pole kept conducting. wabp tripped 32 ms late, refused the breaker-failure stage, and could add a row `cleared_by_main`. A fault between a sound breaker and its CT did the same.
- **Cause:** The records followed the position. The trip-delay timer took it for a clearance, and the breaker-failure timer took the current for one induced in an earthed line.
- **Fix:** `PositionMonitor` keeps a breaker closed until its CT shows an interruption, before any other monitor reads the position. An induced current begins later, so it closes nothing. A contradiction of over 0.6 s raises `bad_measurement`.
- **Rejected:** Closing the breaker again when a current returns within 10 ms. The breaker-failure timer would take that edge for a reclosure.
- **Cost:** With waveforms, a breaker counts as open up to 3 ms after its interruption, or 10 ms if its CT was saturated. Event reports show the opening at that time.
- **Tests:** `PositionMonitorTest.*`, `PositionFault.StuckBreakerThatReadsOpenFailsAfterATripDelay`, `CoreStatusTest.OpenPositionOfAConductingBreakerRaisesAnAlarm`.
