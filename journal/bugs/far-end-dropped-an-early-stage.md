# A far end dropped a breaker-failure trip that arrived before its own samples

**Found by** an independent tester (a model).

**Symptom.** With merging units 3 ms slower than the bay's, or after a pause of 8 ms, the far end of the bay's other line answered `position_unproven` and never tripped. The fault lasted 499 ms instead of 176.

**Cause.** The far end judges its disconnector from its own record of the stage's tick. Without that record the verdict was "unknown", even for a breaker without a disconnector, and it was stored as an execution, so no copy was judged again.

**Fix.** A far end without a disconnector needs no record. Any other holds the command, as for the interlock, until it has measured that tick or a later one. `position_unproven` remains if the deadline passes first.

**Cost.** None.

**Test.** `BayFault.BreakerFailureTripsAFarEndThatGetsTheCommandBeforeItsOwnRecords`.
