# Ruling out CT errors before a bus trip

## Problem

The classifier of [ct-supervision.md](ct-supervision.md) tripped unless a CT matched a failure's signature. Saturation or a
second fault distorts the signature, so each fresh sweep found new healthy trips, and campaign seed 1110182 had one.
`failure_sweep --coincident` was added to make them about 6 times denser.

For iteration, a scratch tool replayed recorded bus samples of up to 480,000 drawn cases through the classifier in about 10 s.
"Replay" counts below are on those tuning cases, and comparable only within a table. "Twins" are open CTs at the inception
of a bolted three-phase fault next to them; they are left out of "healthy".

## First design: undo the filter

Each CT is tested as open and as reversed, on top of any saturation: the losses of saturated CTs form a convex polygon, and the
residual must lie outside it. In a settled heavy fault that leaves every terminal that feeds a third to two thirds suspect, so the
unsaturated first ticks must decide. They were obtained by undoing the simulator's linear ramp.

| Replay | Healthy | Missed of 14,026 single faults | Missed of 9,909 overlapping |
|---|---|---|---|
| Signatures | 95 | 33 | 1,772 |
| Evidence from the whole first cycle | 36 | 196 | 2,337 |
| The same, and a straight ramp taken as proof of no saturation | 66 | 69 | 2,296 |
| Evidence from the first ticks; a CT stays saturable for a cycle | 7 | 127 | 2,063 |
| Narrower polygon, three older guards deleted | 3 | 56 | 1,732 |

Switched off one at a time, the guards for outflow before the onset, outflow steps and load-sized mismatches changed no healthy
count, so they were deleted. A straight ramp hides a loss of up to 0.35 pu in the noise.

## It failed on waveforms

Nothing had tested bus faults with the Fourier estimator of Sampled Values. Its transient is not a ramp.

| `--fourier`, 48,000 cases, no DC offset | Healthy | Missed of 1,605 single faults |
|---|---|---|
| Signatures (release 0.2.0) | 285 | 1,406 |
| Undoing the ramp | 200 | 862 |
| Tick currents, first version (with DC offset) | 85, with twins | 128 |
| Tick currents, with the preconditions below | 4 | 35 |

Each source now also gives the current of the last tick alone. "Reads 0" and "reads half the mismatch" are linear relations, so
they hold in any single tick, whatever the filter. This deleted the estimate of what leaves the filter and the ramp tests. In the
simulator the tick current has 4 times the noise of a phasor. The polygon does not apply to one tick of a waveform, so that test
allows an earlier overcurrent to lose 70% in any direction (30% gave 11 healthy trips against 2 on the ramp), and is void after a rise of current.
Detecting that rise from peaks of four ticks mistook steady load for it, and missed 512 of the 1,605.

## Storms

Those preconditions refused bus faults during other faults. The sweep hid it; `protection_study bus_faults_in_storm
--substations 50 --seeds 20 --seconds 10` showed it, in 680 bus faults:

| Variant | Refused | New healthy trips |
|---|---|---|
| Signatures | 16 | |
| Tick currents | 69 | |
| Ignore the 70% if the settled mismatch is exactly resistive | 46 | none in replay |
| Ignore the rise of current too | 22 | 37 with `--fourier`, where any ramp looks like a voltage step |
| Only if no other voltage step came just before | 28 | none in replay |
| Treat an onset just after such a step the same way | 30 | removes 2; fresh sweeps then found 2 others |
| In a bolted fault the resistance test is vacuous, so heed the rise there (kept) | 43 | |

Requiring the isolated step for all evidence refused 48 instead of 30.

## Twins

`has_source` tells the substation which terminals must feed a bus fault. Twins on lines and transformers fell from 10 to 1 in the
same 204,000 cases. Those on feeders remain: refusing them would refuse every bolted three-phase fault of a bus with a load.
Waiting 20 ms longer would only relabel the twins whose CT recovers just after the trip, so it was not done.

## Result

| `failure_sweep --bus-only`; the columns have different seeds | Signatures | Now |
|---|---|---|
| 204,000 default cases: healthy, and indistinguishable | 6 and 42 | 0 and 42 |
| The same: with two failed instruments | 333 | 486 |
| The same: missed bus faults | 558 | 573 |
| 102,000 coincident cases: healthy, and indistinguishable | 18 and 25 | 1 and 9 |
| The same: missed bus faults | 490 | 468 |

Trips with two failed instruments rose, because ruling out single failures says nothing about two.

It has not fully converged. Four fresh rounds of 408,000 to 510,000 cases, each after the previous round's fixes, found 9, 4, 6
and 1 healthy trips. Not fixed at that point were feeder twins in which a CT recovers or fails just after the trip (40051966, 40193530, 42107418, 52071925,
60018223, 63060062), mismatches that began with two failures of which one had ended (40169848, 62055470, 62145884), and the coincident
case 73062620: a CT reverses 1 ms before a second fault on its line, while the first fault saturates CTs. The onset test wrongly
rules out the reversal there; see [below](#second-round).

Campaign seed 3007011 showed another defect: two open CTs passed for a bus fault under the pickup, and that verdict tripped
the bus on a later line fault. A steady verdict is now withdrawn when the mismatch grows.

## Second round

Each case was traced by printing the onset's and the last cycle's explanations at each tick. "Storm" is the refused bus faults of
the 680 above, 43 at the start. Every case also trips the rule that preceded these changes.

| Case | Cause | Change | Storm |
|---|---|---|---|
| 73062620 | Two CTs of a through fault were saturated alike, so the bus stayed balanced. The 70% allowance was taken of their reduced readings, and the second fault then reversed one of the currents. | Test the reversal against the polygon of all CTs with an earlier overcurrent | 55, with the next two changes in their first form |
| | | Only if two CTs had one in the same phase (kept) | 43 |
| 40169848, 62055470 | An open CT explained the first ticks, which ruled out the other CT's reversal; the open one then recovered. | Void the onset's result if a CT that read 0 now conducts | 51 |
| | | Only if it also conducted before the onset (kept) | 43 |
| 62145884 | Two reversed CTs of three read like a reversal of the third. | Void the onset's result if it leaves any reversal (kept) | 43 |
| 83016474 | An earlier fault's saturation took effect 1 ms after the second inception, so only one tick fitted the reversal. | Keep a reversal that fits a tick before the voltage step: no effect on the case | |
| | | Keep one that fits any tick: missed faults rose from 21 to 31 of 280 with `--fourier` | |
| | | The same, only if the mismatch preceded the voltage step (kept): 21 of 280 | 43 |
| 82082138 | An earlier fault's voltage ramp hid that a feeder's CT opened 2 ms before the inception. | Test the change of the voltage's trend too (kept) | not run alone |
| 93028697 | Saturation at the second inception, in a bolted fault, where the resistance test is vacuous. | Wrong guess: the earlier step was divided between two ticks. No effect on the case. | |
| | | Void the tentative result in a bolted fault after any earlier step | 54 |
| | | Unless the mismatch is constant (kept) | 45 |
| 94028828 | A reversed load of 0.09 pu is under the tick noise, and the fault saturated the CT at once. | Keep a reversal that the phasors fit before the voltage step (kept) | 45 |

The constancy test relies on the decay of saturation. A CT whose loss the knee holds constant would pass it; no sweep has shown one.

| `--bus-only`, the same cases before and after | Healthy trips | With two failures | Missed, no failure | Missed, with a failure |
|---|---|---|---|---|
| 104,000 from 82000000 | 1 and 0 | 222 and 203 | 293 and 299 | 10,518 and 10,732 |
| 24,000 with `--fourier` from 84000000 | 0 and 0 | 69 and 64 | 150 and 162 | 2,521 and 2,588 |

The 12 further misses with `--fourier` are single faults (45 before, 57 after); without it, single misses stayed at 53.

The coincident sweep has not converged: four fresh rounds of 104,000 cases, each after the previous round's fixes, found 2, 2, 2
and 1 healthy trips. These remain:

- 94002663 and 95100885. The simulator renews an earlier fault's saturation once a cycle from the present current, so a new fault
  current can be distorted in under the 4 ms that the onset test assumes. Remanence does that to real CTs. Three of the changes above
  close only variants of this.
- 93002461. A fault at 1.6% of a parallel circuit leaves 0.004 pu in quadrature, which is within the exemption's tolerance.
- 83068205, another feeder twin whose CT recovers after the trip.

With the sweep's comparison ended at the trip, 40193530 and 63060062 equal an ordinary fault. The comparison was left as it is.

### Storm refusals were not reduced

At 70 ms, most refused faults have a terminal that feeds a third to two thirds, and no usable onset. A third onset result, with
the polygon for every earlier overcurrent and valid after a rise of current, gave 40 instead of 43, or 41 with the 70% allowance too,
and one refused line fault. It was dropped. Tripping once the other fault has cleared was not built: the settled
currents still fit a reversed CT with saturation, and only a time limit on saturation would separate them.

## The last sweep

Three fresh sweeps of 102,000 cases on the rule of release 0.3.0 judged buses and branches together. They found five cases with
a healthy trip that the sweep can tell from an ordinary fault. None has been traced. 110062411 and 112063472 are feeder faults whose
open CT recovers after the trip. In 110064415 and 112015782 two CTs of a bus fail within 1 ms of a bus fault. In 110086723
one phase of one CT reverses at the inception of a resistive bus fault.

[bus-offset-and-remanence.md](bus-offset-and-remanence.md) traces the bus cases.
