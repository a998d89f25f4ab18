# A fault that no master saw reached neither SCADA nor the alerts

**Found by** an independent tester (a model), who faulted a line while both masters were cut off. `wabp decisions` listed it as refused, but there was no pulse, no line in a master's text log, and no count in `wabp_refusals_total`.

**Cause.** The event tracker discarded every `no_holder` refusal of a substation, because only the masters' coverage tells which of them count.

**Fix.** `RefusalVerifier` holds such a refusal, and runs the history's own query on the master's log until the row is final. What that lists becomes an event, and is counted. A master's refusals that its peer's coverage may supersede take the same way. A refusal is reported anyway if the log still lacks it or cannot tell 3 s after the fault, or if a query takes 5 s.

Feeding the coverage entries to the tracker would avoid the disk, but it would be a second copy of the rules for misdated and overwritten coverage. The query runs on a thread of its own, and a stall delays no other event.

**Cost.** Such an event waits for 0.5 to 3.5 s instead of 0.3 s. A master runs at most one query at a time. `wabp_refusals_total` still counts a master's superseded refusals (expected failure: `area.RefusalMetric.OmitsARefusalThatTheHistoryOmits`).

**Tests.** `EventLog.SubstationsRefusalIsAnEventUnlessTheMastersCoverIt`, `OwnRefusalIsReportedIfTheLogLacksIt`, `StalledQueryDelaysARefusalOnlyUntilItsTimeout`, `OutstationServer.SubstationsRefusalIsPulsedAndCounted` and `MasterWithoutFrames.GivesNoEventForASupersededRefusal`. `EventLog.RefusalsOfOneFaultShareALine` asserted the omission, and has lost that entry.
