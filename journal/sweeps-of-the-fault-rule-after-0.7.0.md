# The sweeps of the fault rule after release 0.7.0

**Problem.** The fixes for wrong trips and missing rows had been tried on a few hundred faults each. A new kind of wrong answer had come every 8,000 faults, so they needed sweeps of that size.

Each campaign is `wabp campaign --class CLASS --seed SEED --faults N --one-core-percent 0 --substations 5 8`. Such small areas take a fifth of the time of the default ones, and their faults overlap more often.

## First sweep, on e5a5b4db

| Class and first seed | Faults | On time | Target | Failed runs |
|---|---|---|---|---|
| `stations`, 31020000 | 5,026 | **98.1%** | 98.5% | 0 of 427 |
| `station_failures`, 31010000 | 5,003 | **86.9%** | 87% | 3 of 431 |
| `backup_duty`, 32010000, with a trip delay; half in mixed stations | 10,000 | 90.2% of the 2,299 that were due | | 3 of 217 |
| `station_positions`, 33010000, of which many must be refused | 1,000 | 60.9% | | 0 of 173 |
| `consecutive_faults`, 33020000 | 1,001 | 96.8% of 219 | | 1 of 92 |
| `dead_station`, 33030000; `silent_station`, 33040000 | 300; 300 | 95.7%; no trip | | 1 of 30; 0 of 26 |
| Single bolted faults of `case14`, `case39`, RTS-GMLC and `case10ba`, seed 4401 | 3,847 | **99.82%** | 99.9% | No violation |
| `bench/protection/small_station_faults.py --seed 1000` | 2,202 | 100% | 99.9% | No violation |

The fifth public grid, `case_ACTIVSg200`, was stopped for lack of cores. The small stations always have a second infeed, so they miss the [weak radial grid](bugs/loaded-transformer-and-bus-faults-missed.md). No fault tripped before its delay.

| Seed | Finding |
|---|---|
| 31010138 | **A healthy trip:** [a coupler with an open and a saturated core](bugs/coupler-ct-tripped-the-healthy-busbar.md). Fixed |
| 33030013 | **Omitted breakers:** [an idle far end of a dead station](bugs/dead-station-stage-omits-an-idle-far-end.md). Open |
| 31010142, 31010257 | No row: [a stuck breaker under the detector](bugs/stuck-breaker-beside-a-second-bus-fault-has-no-row.md). Fixed |
| 32010027 | No row: [a weak fault under a through fault](bugs/weak-fault-under-a-through-fault-had-no-row.md). Fixed |
| 33020036 | No row: [a fault in a dead time](bugs/fault-in-a-dead-time-shared-a-row.md). Fixed |
| 32010026, 32010163 | [A wrong clearance](bugs/ordinary-clearings-read-wrongly.md). Fixed |
| 32010193 | No violation: a shadow stage whose order had expired reads as a wrong decision that nobody executed |
| Public grids | Five [overloaded transformers](bugs/loaded-transformer-and-bus-faults-missed.md), fixed. Two faults of `case10ba` from waveforms, late and not traced |

[The misses in stations](bugs/refusals-and-misses-that-remain.md) are mostly saturated CTs and faults that follow another.

## After the fixes, on fresh seeds

These are about a fifth of the first sweep. Half ran before the last fixes of end faults, second busbars and reversed VTs, and half after them. The bolted faults all ran before those.

| Class and first seeds | Faults | On time | Failed runs |
|---|---|---|---|
| `stations`, 41020000 and 43020000 | 1,013 | 98.8% | 0 of 91 |
| `station_failures`, 41010000 and 43010000 | 1,310 | **86.2%** | 0 of 113 |
| `backup_duty`, 42010000 and 44010000 | 4,049 | 91.5% of the 945 that were due | 1 of 90 |
| Single bolted faults of all five public grids, seed 4405 | 490 | 100% | No violation |
| Small stations, seeds from 2000 | 679 | 100% | No violation |

No fix aimed at the misses in stations, so the difference from the first sweep is probably chance. The failed run, 44010001, has [a bus fault without a row](bugs/faults-that-still-lack-a-row.md), as it has on e5a5b4db.

## Transient cases

After the fixes, the 1,350 cases of seed 98001 gave the same as before: 993 tripped, 2 withheld, no healthy trip, and a median of 13.7 ms to the signal.
`pulse --count 600 --seed 4402 --timings before onset` and `inject --max-cases 60 --count 1200` tripped no healthy zone, and 99.3% of the faults tripped during a CT's failure.
