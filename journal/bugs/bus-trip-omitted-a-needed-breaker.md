# A bus trip omitted a needed breaker in `station_positions`

**Open and not traced.** `KnownViolations.BusTripBesideFailedPositionsOpensEveryNeededBreaker` is expected to fail. It may be a known limit of wrong positions.

- **Found by:** a developer (a model), in `wabp campaign --class station_positions --runs 100`, as its only failed run.
- **Steps:** The same command with `--seed 87 --runs 1`. It fails alike before and after the [coupler's confirmation time](coupler-closed-onto-a-fault-tripped-the-feeding-busbar.md).
- **Symptom:** P4: the trip of bus "s0000 230kV" at 5,845 ms lacks breaker CB5, which is needed to isolate the fault. **It also breaks P6:** it opens CB1 and the feeder, which are not needed. Release 0.7.0 cannot run this scenario, so whether it has the bug is unknown.
