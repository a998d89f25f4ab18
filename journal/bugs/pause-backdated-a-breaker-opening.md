# A pause of a substation backdated a breaker's opening

**Found by** an independent tester (a model), who stopped one end of a line for 60 ms while both breakers opened. The event report gave 58 ms and 25 ms as their opening times, so a slow breaker could read as a sound one.

**Cause.** The newest GOOSE value applied to whichever tick was read next. After a stall the messages are read at once, while the samples are still a backlog. Only a trip input's rising edge waited for its tick. The fault rule got the same ticks, with open breakers that carried fault current.

**Fix.** Each input queues its changes with their kernel timestamps, and a change applies from the first tick at or after it. That replaces the rising edge's special case, and keeps an opening and a reclosure within one stall. Beyond 16 waiting changes, the input is unknown until the oldest that is kept.

The case then gave 63 and 64 ms, because the recorder took the positions that the monitor holds closed until the current ends. It now takes the input itself; `current_ended` has the other time.

**Cost.** Without a stall, a position takes effect later by the streams' delay, which is when it changed.

**Tests.** `GoosePositionTest.ChangesDuringAStallApplyFromTheTickOfTheirArrival` and `ChatterDuringAStallIsUnknownAndThenFollowed`, and `EventReport.OpeningHasTheTimeOfThePositionInputEvenIfCurrentFlows`. The fixture's source now dates its ticks; they had been constant.
