# The COMTRADE record denied trip signals that were sent

**Found by** two independent testers (models).

| Case | Cause |
|---|---|
| With one breaker of a bus blocked, all three read inhibited and none tripped | A substation has one verdict for all its breakers, and nothing recorded which it had tripped |
| The record of a breaker failure lacked the first trip | Only the commands of the explained row were read |
| A substation with a full disk had no trip signal | Its acknowledgement was not read |

**Fix.** Unless the verdict is `executed`, a substation logs each trip signal before the command, in a new entry (type 22). One function gives each breaker's commands from all rows, from the substation's log or else its acknowledgement. The record, the CSV and the substation's text line use it or those entries. Each signal is a pulse of 150 ms, the output's default, so that a second trip shows.

Deriving the blocked breakers from the orders was rejected: a substation may apply an order later than its time, and `interrupted` has no order.

**Cost.** Release 0.7.0 cannot query a time that has an entry of type 22. A partial execution of an earlier release gets a note, since its logs do not tell.

**Tests.** `EventReport.BlockedBreakerDoesNotHideTheOthersTripSignals`, `BreakerFailureShowsTheFirstTripSignal`, `SubstationWithAFullDiskHasATripSignalAndAWarning`, `PartialExecutionOfAnEarlierReleaseHasANote`, and `EventLog.SubstationLogsEachVerdictOnceAndOnlyItsOwnOrders`.
