# A substation whose clock was behind hid its outage

**Found by** an independent tester (a model). A substation was down for 600 ms and restarted with its clock 900 ms behind. A query inside the outage read `complete: true`.

**Cause.** Masters accept frames up to 1 s old, and covered their ticks. If the error was slewed away, the substation's own intervals also kept their early start.

**Fix.** A master's coverage of a run of frames begins no earlier than the arrival of its first frame. A run also restarts if the frames' age jumps by over 64 ms under a clock fault,
as after a backward step. A substation discards its intervals while its peers show its distrusted clock to be over 10 ms behind.

**Cost.** The gap can be longer than the outage by the clock's error.

**Tests.** `HistoryClock.SubstationThatRestartsWithItsClockBehindKeepsItsGap`, `SubstationWhoseStartErrorIsSlewedAwayKeepsItsGap` and `TimeThatASubstationSkipsOrPausesWithItsClockBehindIsAGap`.
