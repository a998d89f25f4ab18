# A fault that no master saw reached neither SCADA nor the alerts

**Found by** an independent tester (a model), who faulted a line while both masters were cut off. `wabp decisions` listed it as refused, but there was no pulse, no line in a master's text log, and no count in `wabp_refusals_total`.

**Cause.** The event tracker discarded every `no_holder` refusal of a substation, because only the masters' coverage tells which of them count.

**Fix.** `RefusalVerifier` holds such a refusal until the coverage of its window has been logged, and then runs the history's own query on the master's log. What that lists becomes an event, and is counted. If the log cannot be read, the refusal is reported.

Feeding the coverage entries to the tracker would avoid the disk, but it would be a second copy of the rules for misdated and overwritten coverage. These refusals arrive only through the log, so the disk has just worked. The query runs on a thread of its own, and a stall delays no other event.

**Cost.** The event comes 3.3 s after the fault at the earliest. A master runs at most one such query at a time.

**Tests.** `EventLog.SubstationsRefusalIsAnEventUnlessTheMastersCoverIt` and `OutstationServer.SubstationsRefusalIsPulsedAndCounted`. `EventLog.RefusalsOfOneFaultShareALine` asserted the omission, and has lost that entry.
