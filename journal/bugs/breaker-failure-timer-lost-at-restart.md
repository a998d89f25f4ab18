# A restart lost the breaker-failure timer

**Found by** two independent testers (models).

**Symptom.** A substation that restarted within 120 ms of a trip gave no stage for its stuck breaker, and no refusal. After a restart of under
55 ms, the history had no gap either.

**Cause.** The timer exists only in memory. `--replace` is not affected.

**Fix.** Each record says whether its timer runs. If the timer or a bus fault has vanished from a record of bad quality after missing ticks, and the breaker may
still conduct, each master refuses the stage as `missing_frames`. A first version relied on the flag `tripped`, and so missed a breaker that another breaker's
stage had tripped. The master's own decisions cannot replace the bit, because that stage may belong to another area.

Each record also says whether its process began to measure less than 64 ms ago, without a predecessor. A master's coverage begins after the last such frame.
If those frames are all lost, the run of frames is broken anyway.

Restoring the timer from the log was rejected: a kill can lose the entry, and the breaker may have reclosed unobserved.

**Limits.** The stage is refused, not tripped. A restart of over 1 s has only its gap, and so has one before the first frame that follows the trip.

**Tests.** `OutageAfterTripTest`, `SecondStuckBreakerTest.StageIsReportedAfterARestart` and `CoverageTest.RestartOf30MsIsAGap`.

**Cost:** two spare bits of each record, and no bytes. If a restarted substation picks up at once, its gap is up to 64 ms longer.
