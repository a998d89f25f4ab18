# State from a wrong clock outlasted its correction

**Found by** an independent tester (a model), on real processes.

| Symptom | Cause | Test |
|---|---|---|
| After a clock was an hour ahead for 0.5 s, that substation's refusals read `bad_quality` for an hour, and coverage superseded none | `RefusalReporter` kept the latest tick of the distrusted clock as the end of repeated time | `CorrectedClock.IsNotBlamedForALaterRefusal` |
| After a backward step, a quiet area streamed every tick until the clocks reached its last fault again | `FrameSender::stream_until_` only rose | `CorrectedClock.QuietAreaDoesNotStreamAfterABackwardStep` |
| After a backward step, a substation that had tripped could not be replaced | Its execution stayed "recent" | `CorrectedClock.AreaThatTrippedUnderAWrongTimeSourceRecoversWithinSeconds` |

A master's `no_report_from`, `sole_report_until` and `mixed_rules_until_` had the same defect; that was only read.

**Fix.** These [timeouts run on monotonic time](../timeouts-in-monotonic-time.md). Repeated time ends at the last trusted tick.

**Cost.** None measured: 24 runs of `mixed` had 1,281 of 1,900 faults on time, against 1,283 of 1,901.
