# The history of a moving zone mixed up its two areas

**Found by:** an independent tester (a model), in simulated rollouts.

**Symptom:** While both areas ran a zone, `wabp decisions` could name the new area's master beside the former area's epoch. `wabp explain` contradicted the listed row in 2 of 334 and 15 of 430 rows of two runs: another
reason, fewer missing substations, or another id. After a move, an event report called a breaker `unknown/28`. No trip was affected.

**Cause:** A merged row took the first area that had a decision, and read the epoch's master in that area. It also added both areas' copies, so one log of each read as saved. `search_fault()` kept the owner's row unless
only another area had decided. The event report named every breaker by the catalog of its own fault.

**Fix:** A row belongs to the area whose command was accepted last. `search_fault()` returns the row of all logs, unless the owner's is `on_time`, which no other area can change. A switching event or an order takes the catalog of its own time.
All 764 rows now agree.

**Rejected:** always reading every area. An unreachable master of an unrelated area would then delay each explanation of a trip by its timeouts.

**Test:** `MovingZoneHistoryTest`, `CatalogTest.AnEventReportNamesABreakerThatTheAreaLostBeforeTheFault`.
