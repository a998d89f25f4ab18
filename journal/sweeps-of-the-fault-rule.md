# The sweeps of the fault rule for release 0.7.0

Every figure is from commit 06c808de, unless it names another. The transient set is `generate --seed 73019 --fault-count 10 --switching-count 4 --sequence-count 5 --draws 15`: 10,440 cases from 436 simulations.
Two of its simulations showed the [healthy trips by aimed pulses](bugs/pulse-at-an-onset-tripped-a-transformer.md) that were fixed before. The aimed timings were not repeated at full size after the second fix.

## Transient cases

| | Goal | Result | Release 0.6.0 |
|---|---|---|---|
| Healthy trips and missed faults, of 7,845 faults | 0 | 0 | 0, on 2,000 of the cases |
| Faults tripped on those 2,000 cases, of 1,516 | No fewer | **1,428** | 1,431 |
| Withheld up to 30 ohm | 0 | **8:** 7 at a step of the merging units' clock, 1 with saturation. 19 second faults of higher resistance are withheld too | No interlock |
| Single faults to the signal, round trip of 10 ms, p50 / p99 | 12.5 / 17 ms | **13.5** / 16.9 | 13.2 / 18.5 |
| Overlapping faults | | 13.8 / 39.8 | 14.3 / 39.8 |
| Round trip of 4 ms on 1,000 cases: single; overlapping | | 10.2 / 13.9; 10.1 / 33.8 | |
| Rows for healthy zones on the 2,000 cases | 15% more at most | 3,041: 5% more. No fault was found by the reporter alone | 2,891 |
| 1,000 pulses with each core count (seeds 9031 and 9032) | No trip | None | |
| 10,199 instrument failures with each core count: healthy trips, missed faults | 0 | 0 | 0 |
| Of their 6,989 faults, tripped with two cores; with one | No fewer | **6,713** (92 withheld); 2,826 | 6,732; 2,816 |

The measurement, rule and decision code has 15,746 lines, against a goal of 0.6.0's 11,515. That count includes the station layouts and the backup duty, which 0.6.0 lacks.

## Campaigns

| Class and first seeds | Runs | Faults | Core-seconds a fault | On time | Failed runs |
|---|---|---|---|---|---|
| `staggered_steps --substations 7 8`, 6400000 and 6502500 | 1,775 | 22,245 | 0.075 | 63.5% | 4 |
| `mixed --substations 7 10`, 6200000 | 252 | 23,498 | 0.055 | 69.1% | 1 |
| `stations`, 5500000 | 90 | 1,995 | 0.21 | 98.5% | 0 |
| `station_failures`, 5500010 | 90 | 1,915 | 0.2 | 87.5% | 0 |
| `station_failures`, 5300000, with the rule of dbe14a94 | 900 | 19,863 | 0.2 | 86.5% | 1, [fixed since](wrong-disconnector-positions.md#two-more-findings) |

No run had a healthy trip or an unreported fault. The goals of 2,000 steps, 200,000 faults and 100,000 faults in stations would take about 2,000, 11,000 and 20,000 core-seconds, and were not reached.
Smaller grids make the faults in stations no cheaper, because they also have fewer free bays.

The five failed runs on 06c808de are not traced:

- In `staggered_steps` 6400116 and `mixed` 6200261, a master counted a deadline from 0.06 and 0.14 ms after the last required frame, which violates P4.
- In `staggered_steps` 6502523, 6503152 and 6503590, the final fault is refused. The first of these fails on 4ae4ff9c too.

Three of the 25,000 earlier faults with a failed instrument in stations gave a wrong answer, each of another kind. Only 1,915 followed the last fix, so more kinds are likely.

## Coincident cases

`failure_sweep --fourier --dc-offset --coincident` had no healthy decision in 38,400 cases on 4ae4ff9c, nor in 10,000 from 9800000.
Case 9809633 counts as unreported, on both commits, only because a case ends at 200 ms: its refusal is pending then, and the fault is reported if the case runs for 260 ms. The sweep has no reporter of last resort.

## Real processes and records

- `make demo` had 20 of 20 faults on time.
- A storm of 40 faults in 24 substations over Sampled Values, on four cores of a busy host, tripped no healthy element. Under `wabp-clock` all 40 were on time. Without it, 26 were, 11 were late and 3 refused, beside 464 host stalls of up to 54 ms.
- The three real faults trip only their lines, with one core and with two.

Both runs with a late start of the deadline, `mixed` 6200261 and `staggered_steps` 6400116, pass on 2fad14a. That commit has further changes to the record store and to the frames, which also shift the random losses, so it is not known whether the cause is gone. The limit stays listed, and has no test.
