# State from a wrong clock outlasts its correction

**Found by** an independent tester (a model), on real processes.

**Open.** Each class repairs its own times at a step, and these two were missed. Timeouts should run on monotonic time.

| Symptom | Cause | Test (expected failure) |
|---|---|---|
| After a clock was an hour ahead for 0.5 s, that substation's refusals read `bad_quality` for an hour, and coverage supersedes none | `RefusalReporter` keeps the latest tick of the distrusted clock as the end of repeated time | `simulation.CorrectedClock.IsNotBlamedForALaterRefusal` |
| After a backward step, a quiet area streams every tick until the clocks reach its last fault again | `FrameSender::stream_until_` only rises | `simulation.CorrectedClock.QuietAreaDoesNotStreamAfterABackwardStep` |
