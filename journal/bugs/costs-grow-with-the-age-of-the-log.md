# Queries and restarts cost in proportion to the log's age

**Found by** an independent tester (a model), on real processes.

| Symptom | Cause | Test in `catalog.LogAge` |
|---|---|---|
| After 109,000 dropouts of measurements, a master took 627 MB, and remote queries failed for good | Each query loaded every coverage series, in one page | `QueryReadsNoDropoutFromBeforeItsRange` |
| After 40 changes of a setting, `wabp decisions --limit 1` took 2.9 s instead of 0.13 s | Each query loaded every catalog, and parsed all in its range, which is all time by default | `QueryReadsNoCatalogFromBeforeItsRange` |
| After 50,000 orders, a substation's restart took 1.1 s instead of 0.2 s | A start replayed every order, although only the latest of each setting matters | `StartReplaysNoSupersededOrder` |

**Elsewhere.** Each append and each step of the verification read the index rows of all orders. A start with new files parsed every catalog. A query of a log of 0.4.0 read all its entries.

**Fix.** [A summary of each log](../log-summary.md), which has the measurements and the costs. `catalog.LogSummaryTest` tests its migration, its verification and the replayed orders.
