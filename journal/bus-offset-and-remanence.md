# Bus trips on a DC offset, and on early saturation

## Problem

The rule of [bus-leave-one-out.md](bus-leave-one-out.md) left known healthy bus trips, and its sweeps never combined a DC offset with a
failed CT. The first audit run with Sampled Values that did so tripped a healthy bus.

"Storm" below is the refused bus faults of 1,020 in `protection_study bus_faults_in_storm --substations 50 --seeds 30 --seconds 10`.
All sweeps use `--bus-only`. Figures before [Result](#result) are on tuning seeds.

## DC offset

`failure_sweep --fourier --dc-offset` has two models. In odd cases a failure multiplies the waveform; these tripped no healthy bus.
In even cases the reading stays continuous, as in the testbed's process bus, so an open CT keeps reading a decaying offset. The onset
test then ruled its failure out: the tick current was documented to hold nothing from before its tick, and did.

| 30,000 cases from 120000000 | Healthy trips | Missed bus faults |
|---|---|---|
| Release 0.3.0 | 701 | 249 |
| A mimic filter makes the tick current from the slope | 79 | 195 |
| The tests also allow for the offset that a wrong time constant leaves, in ticks and in phasors (kept) | 0 | 262 |

Differences of consecutive tick currents would need no new estimator, but cost one of the three usable ticks; they were not built.

A slope amplifies sample noise, which the testbed lacks, and noise would make an open CT look conducting. The substation therefore
measures the tick noise on its balanced bus. With white noise of 0.004 and 0.012 pu a sample in a scratch build, no healthy bus tripped, and 454
and 872 of 3,019 bus faults were missed. Only a time constant of 40 ms was swept; the range of 20 to 65 ms is calculated.

## Remanence

In coincident cases 94002663 and 95100885, a CT saturates under 4 ms after a second inception. `failure_sweep --remanence` aims at
that; its prototype gave the "aimed" counts of the first rows. For 150 ms after a disturbance, the onset test now keeps a reversal that fits
any one tick, or fits with saturation. Its result without saturation counts only for a settled mismatch that is constant and exactly
resistive.

Such a mismatch also needs to rule out only uniform saturation. The full polygon explains every terminal that feeds a third to two
thirds, but only if two CTs lose current at very different angles and the quadrature parts cancel. That they do not stay so for
10 ms is an assumption.

| Variant | Storm | Aimed healthy trips |
|---|---|---|
| Before | 73 | 27 of 10,000 |
| Remanence, uniform saturation, constant within 1% in 8 ms | 34 | 5 of 10,000 |
| The same, with no onset result that excludes saturation after a disturbance | 108 | 1 of 10,000 |
| The same, with the tentative result deleted and an allowance of 4% for 10% | 86 | 2 of 10,000 |
| Keep a reversal that fits any one tick; constant within 0.3% | 37 | 3 of 30,000 |
| Constant over 16 ms | 50 | 2 of 50,000 |
| 10 ms; the tolerance follows the smallest loss that could hide a reversal | 42 | 3 of 50,000 |
| Refuse a residual that has shrunk to under 10% since the phasors settled | 77 to 78 | 0 of 150,000 |
| Only if it was under 15% then (kept) | 59 | 0 of 200,000 |
| No onset result while an earlier fault leaves CTs unverified (141024720; kept) | unchanged | |

The rows with 77 and 59 include stricter exemptions, which cost 9 and were then narrowed, to give 54; the first also includes the
dropped change for 2072789 below. Tighter constancy alone never converged: a loss decays until its rate is under any tolerance,
and the bus then tripped late in its window. Uniform saturation replaced the test of two earlier overcurrents and three conditions on
collapsed voltages. Its gain was not measured apart from the cost of remanence.

## Exemptions

| Case | Cause | Change |
|---|---|---|
| `--coincident` 93002461 | All phases of a parallel circuit's CT reversed in a phase-to-phase fault. | No exemption while an unfaulted phase is unbalanced |
| `--fourier --dc-offset --coincident` 154061334 | A fault at 4% of a parallel circuit; the currents differed by 7%. | They must agree within 4%, not 10% |
| The property test of a failed CT, in about 1.5% of its runs | A load of 0.02 pu was under the tolerance for following the voltage. | The tolerance is at most half the load |
| 133053726, `--paired` 2050471 | Another fault had taken the load's voltage. | During another fault, a load is exempt only in a three-phase mismatch in which nothing else read 0 |
| `--fourier --dc-offset` 131092805 | A CT opened with its breaker. | A CT stays suspect for a cycle after its breaker opens |

Rejected: exempting a load on the tentative onset result. It let at least six healthy buses trip, among them 111014252 and 131018423.
Without it and with the stricter exemptions, the bus faults of coincident cases 111001289 and 111016696 are refused again, as in 0.3.0, so
they were removed from a dependability test. Commit e0818d1 also dropped 2050471 from a security test; a8ad54d fixed and restored it.

Not fixed: `--paired` 2072789, where an open CT with under 0.1 pu of load hides a second CT's reversal and then recovers. P6 excludes it.
Distrusting every CT that read 0 and conducts again removed it, for 7 more storm refusals, and was dropped.

## Trips on the measurements of an ordinary fault

Cases 110062411, 83068205 (`--coincident`) and 112063472 (`--fourier`) were relabelled, not fixed. They differ from an ordinary
bus fault only by a CT's recovery after the trip. The sweep still compares two cycles, but with the instruments kept as they were at
the trip. This is less strict, so only the sum of all healthy trips is comparable with earlier figures.

All 21 such trips in 102,000 cases from 110000000 are one group: a nearly bolted three-phase fault directly behind a feeder's CT, whose three
phases open in the millisecond of the inception. Supervision cannot separate them, because the CT was right until then; nor can the first
tick, in which both read 0; nor waiting, unless the CT recovers.

## Result

Fresh seeds, 102,000 cases a row. "Before" is the rule of 0.3.0 with the present comparison (for `--remanence`, with the DC offset fix), and
"after" is commit e0818d1, on the same cases. Healthy trips are those that differ from an ordinary fault plus those that equal one.

| Mode | First case | Healthy before | After | Missed before | After |
|---|---|---|---|---|---|
| Default | 150000000 | 0 + 19 | 0 + 17 | 271 | 258 |
| `--coincident` | 151000000 | 0 + 16 | 0 + 16 | 490 | 454 |
| `--fourier` | 152000000 | 0 + 16 | 0 + 16 | 692 | 621 |
| `--fourier --dc-offset` | 153000000 | 2,432 + 126 | 0 + 11 | 726 | 614 |
| The same, `--coincident` | 154000000 | 3,384 + 128 | 1 + 10 | 785 | 734 |
| `--remanence` | 155000000 | 265 + 1 | 0 + 0 | | |

The one is 154061334. After its fix (335744f), the same modes from 160000000 to 165000000 had 0 + 71 healthy trips in 612,000 cases. Trips with
two failed instruments rose from 219 to 235 in the first row.

| `protection_study --first-seed 1001` | Bus faults | Refused before | After |
|---|---|---|---|
| `bus_faults_in_storm --substations 50 --seeds 60 --seconds 10` | 2,040 | 170 | 137 |
| `complicated_bus_faults --substations 60 --seeds 40 --seconds 12` | 800, and their recloses | 32 | 26 |

One group got worse. From waveforms, misses of a bus fault with saturation or at a closure, and no second fault, rose from 140 to 250 in the
204,000 cases of the third and fourth rows. Other single faults went from 333 to 329, but not the same ones: 45 process-bus runs refused
four ground faults that 0.3.0 tripped.

## Refusals that remain

Of 2,000 single bus faults, 20 were refused. In 12, one terminal fed half the fault; in 7, a line's current happened to be near 0 in the faulted phase.
Both have a twin with one failed CT. A short-circuit study would tell where a terminal really feeds half, but would trip that twin there, so it was not built.

Of the 8 bus scenarios that failed `--strict` in 2,000 classic runs from seed 3200000, 2 now pass. Three of the others reclose after 20 ms, one recloses
with an adjacent fault, and two are bolted three-phase faults that local relays clear in 20 or 40 ms; the load exemption takes 20 ms.
