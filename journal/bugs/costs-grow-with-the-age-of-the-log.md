# Queries and restarts cost in proportion to the log's age

**Found by** an independent tester (a model), on real processes.

**Open.** The tests are expected failures of `catalog.LogAge`. They count log entries, not time.

| Symptom | Cause | Test |
|---|---|---|
| After 109,000 dropouts of measurements, a master took 627 MB, and remote queries failed for good | Each query loads every coverage series, in one page | `QueryReadsNoDropoutFromBeforeItsRange` |
| After 40 changes of a setting, `wabp decisions --limit 1` took 2.9 s instead of 0.13 s | Each query loads every catalog, and parses all in its range, which is all time by default | `QueryReadsNoCatalogFromBeforeItsRange`, for the loading |
| After 50,000 orders, a substation's restart took 1.1 s instead of 0.2 s | A start replays every order, although only the latest of each setting matters | `StartReplaysNoSupersededOrder` |
