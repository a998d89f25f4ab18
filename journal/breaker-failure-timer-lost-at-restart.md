# A restart lost the breaker-failure timer

**Found by** two independent testers (models).

**Symptom.** A substation that restarted within 120 ms of a trip gave no stage for its stuck breaker, and no refusal. After a restart of under
55 ms, the history had no gap either.

**Cause.** The timer exists only in memory. `--replace` is not affected.

**Fix.** Each master compares a terminal's records before and after missing ticks. If the trip or the bus fault has vanished from a record of bad
quality, and the breaker may still conduct, it refuses the stage as `missing_frames`. A record without readings now says whether its timer survives,
because a refusal followed by that timer's trip would be a conflict.

Restoring the timer from the log was rejected: a kill can lose the entry, and the breaker may have reclosed unobserved.

**Limits.** The stage is refused, not tripped. A restart of over 1 s has only its gap. No record shows that a breaker was tripped by another
breaker's stage, so a second stuck breaker of one fault gets no refusal across a restart. A restart of under 55 ms still leaves no gap.

**Tests.** `OutageAfterTripTest`. `SecondStuckBreakerTest.StageIsReportedAfterARestart` and `CoverageTest.RestartOf30MsIsAGap` are expected to fail.
