# A summary of each log

## Problem

[Queries and restarts cost in proportion to the log's age](bugs/costs-grow-with-the-age-of-the-log.md). The target: with a million decisions, a million dropouts, 200 catalogs and 50,000 lifted orders, a query of one minute, `status` and a restart take at most twice the time and memory that they take with an empty log.

The index could not help. It keys a coverage entry by a hash of its members, and all orders and all catalogs by one key each.

## Options

All but the chosen ones were rejected on paper.

| Question | Rejected | Chosen |
|---|---|---|
| Where | New index keys: a rewrite of every record, and the scrubber and replication know the keys. A cache in the master: `wabp` reads local files, and a start has none. Checkpoint entries: they would replicate, and could vouch for entries that a copy lacks | A derived table, committed with the records. It can be built again at any time |
| Coverage of a time | By the entries' ends: a heartbeat can add an old interval much later. By their intervals: each later entry of a master repeats those of 119 steady substations, so a million intersect any minute. One row for each interval: 120 updates for each entry | One row for each series, with the time in which it adds to its process's earlier entries |
| Finding those rows | SQLite's R-tree has 32-bit coordinates | 20 levels of length, each sorted by start |
| Orders | The latest of each setting: a master would lose a block whose reversal it cannot verify | The latest of each setting and operator, and the whole series if that operator's key has changed |
| Catalogs | A digest without the settings: no gain if the grid changes | Each distinct `[[zones]]` section is parsed once, and shared. This needs nothing stored, so it helps with earlier masters too |
| Migration | At the opening: minutes without orders, and so without protection | 2,000 records in each commit. The summary's state follows the log's, so an earlier release drops it and the next upgrade starts again |

## Why a selection gives the same gaps

A page has the series whose spans touch its time, and the latest entry of every process and clock step without its substations. The rules that look further are:

| Rule | What is added |
|---|---|
| Boots, steps, revocations, a master's own orders | Nothing: the latest entries hold them |
| An outage before a backward step | The first covered ticks of the next process |
| Two processes of a master that overlap | All series from a process's first overlap to its last |
| A substation's restart inside an interval | That restart, and the series up to the interval's end |
| The start of the history | The first minute, if the query reaches it |

Two results can differ, both towards more gaps. A query that ends before a substation's late first start shows its gap from the others' start. In a log of 0.5.0, an outage at the end of the range may count as lasting until the next catalog.

`catalog.CoverageSelectionTest` compares both ways on random logs. 399 logs without and 398 with clock errors, 40 queries each, agree.

## Wrong guesses

- I first added only the overlaps themselves. Ten of 399 random logs then lacked a gap: the break between two later processes lies inside the earlier one, and in neither overlap.
- A further page of coverage is from a later snapshot than the rows, so it could vouch for a row that was merged after the query had passed it. Further pages now ignore what followed the first.
- After a change of key, a master first replayed the whole series at its start. The benchmark showed that by accident, because its orders have another key than the run: 990 ms for a restart of both masters, against 256 ms.
- A superseded order that a node logs again was never read back, because the log has it and the start no longer replays it. It is now replayed when it is appended.

## Results

`bench/log/age_benchmark.py --substations 16`, at the full sizes: 11 million entries and 2.8 GB. Medians of seven, on three cores of a machine with a load of about 100. 120 substations did not become protected there.

| | Empty log | Old log |
|---|---|---|
| Restart of a substation until protection | 178 ms, 8.1 MB | 185 ms, 8.2 MB |
| Restart of both masters | 256 ms, 30 MB | 990 ms, 37 MB; see below |
| `wabp status` | 37 ms, 22 MB | 41 ms, 22 MB |
| `/api/v1/status` | 4.0 ms | 3.9 ms |
| `wabp decisions`, the latest minute | 50 ms, 22 MB | 56 ms, 22 MB |
| The same through HTTP, with the master's peak | 7.1 ms, 30 MB | 9.0 ms, 39 MB |
| A quiet minute 100 catalogs ago | | 113 ms, a miss at 2.3 times. HTTP: 14 ms, and 177 ms the first time |
| A minute of that age with 60 trips and 60 dropouts | | 223 ms. HTTP: 25 ms |
| No range: the latest rows and gaps | 155 ms. HTTP: 6 ms | 1,045 ms. HTTP: 487 ms, 52 MB |
| `wabp audit`, which lists all 50,000 orders | 75 ms | 3.6 s, 141 MB |
| The verification of the whole log, in the background | | 108 s |

Commit bb6496d5 searched a replaced key's series in the background instead. It was undone, because a reviewer (a model) saw that a master could then command before it had found a block. With it, a second run had all the orders and catalogs, but 20,000 decisions and dropouts. Both masters restarted in 361 ms against 256 ms, and a substation in 204 ms against 180 ms.
The latest minute took 51 ms against 60 ms, but 15 ms against 4.7 ms through HTTP, a miss. The past quiet minute took 5.8 ms there, so the load may explain it.

**Cost.** Each coverage entry updates up to four rows, and an order one. A log of a later release still opens in 0.7.0, which ignores the table.

## What still grows

- Each query reads two rows of about 100 bytes for each start of a master.
- A query of a past minute reads the later catalogs, for zones that came from another area and were removed since. `--zone` reads all.
- An answer without a range reads coverage back to the start of the gaps that it lists, or to the start of the history if it has fewer. `--json` and `wabp audit` list everything.
- After an operator's key has changed, each start of a master verifies that operator's former orders first. With 50,000 of them that misses the target, at 990 ms against 256 ms.
- The verification of the whole log follows each start. Until it ends, no decision counts as saved and no answer as complete.
