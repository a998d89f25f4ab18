# A run's report omits the trips beside a blocked breaker

**Found by** a developer (a model).

**Symptom.** If one breaker of a faulted bus is blocked, the others open, but `tripped_breakers` in `report.json` is empty.

**Cause.** `add_decision()` in the checker lists a substation's breakers only for the verdict `executed`, not for `partly_blocked`.

**Open.** `PartlyBlockedTrip.ReportListsTheBreakersThatTripped` is expected to fail.
