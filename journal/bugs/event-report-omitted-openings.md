# The event report omitted breaker openings without a warning

**Found by** an independent tester (a model).

| Case | Cause | Fix |
|---|---|---|
| A line's sixth and seventh trips within 10 s had no opening | The limit of 10 changes in 10 s, meant for a chattering contact, also counted real operations | Each new pickup, command or refusal restarts the count. Where the limit still applies, the substation logs a marker and later the final position, and the report warns |
| A report just before a storm had 2 of 13 openings | Changes of position waited for up to 3 s with the recordings, and the command waited only for the fault's own zone | They are logged at once. The command waits for the recordings of every commanded breaker, which follow the openings in their log |
| A substation's disk was full | Only the COMTRADE export warned | Every form names the substations whose recordings are missing, or whose disk is failed or stalled |

A higher fixed limit was rejected: one that a storm never reaches lets a broken contact write 70 MB a day.

**Cost.** Two more entries of 16 bytes for each breaker are replicated during a storm instead of after it. The command waits up to 7 s instead of 5.

**Tests.** `EventReport.EachOfManyTripsHasItsOpenings`, `OpeningsOfALaterFaultArriveAtOnceAndItsRecordingsAreAwaited`, `SubstationWithAFullDiskHasATripSignalAndAWarning` and `ChatterAndFailedDisksAreNamed`. `Recorder.ChatteringPositionHasALimitedNumberOfEntries` now also expects the marker and the final position.
