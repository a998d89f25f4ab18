# The rows of the history depended on the query

**Found by** an independent tester (a model), in three forms. About 30 of 280 rows stood above a newer one, so paging omitted 8 of 35 trips.
A time filter at a trip's start listed that fault as `refused`. And 3 to 8 of 300 tripped faults also had a `refused` row.

**Cause.** The reader joined windows greedily in the order of reading, after the time filter. A row took the position of its newest window and
the time of its oldest. A refusal could absorb another before the decision beside it was read.

**Fix.** `FaultGrouper` assigns each window to a row by a rule that does not know the query. A refusal joins the nearest overlapping decision,
and the others join the earliest overlapping refusal. The reader reads the windows around the queried range, and filters whole rows.
A row no longer ends at each whole second, which had split one fault's refusals. Only a series of over a second does, to bound the context.

A time cannot mark the end of a page, because one silent substation refuses many zones in one millisecond. Extending or shortening the page
would have changed the meaning of `--limit`, so `--before ID` continues after a row.

**Cost.** A query reads up to 2.5 s more of the logs. Some refused rows have another id; `explain` accepts the old one.

**Tests.** `HistoryRows` in tests/monitoring/history_row_test.cpp.
