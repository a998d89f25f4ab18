# A run's report omitted the trips beside a blocked breaker

**Found by** a developer (a model).

**Symptom.** If one breaker of a faulted bus was blocked, the others opened, but `tripped_breakers` in `report.json` was empty.

**Cause.** `add_decision()` in the checker listed a substation's breakers only for the verdict `executed`.

**Fix.** For `partly_blocked` it lists those that received a trip signal.

**Test.** `PartlyBlockedTrip.ReportListsTheBreakersThatTripped`.
