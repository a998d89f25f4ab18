# Where the time from inception to the trip signal goes

**Problem.** With two cores and a round trip of 10 ms, the transient cases signalled after 13.7 / 24.0 ms (p50 / p99), against a goal of 12.5 / 17. A storm from waveforms had never been timed up to its signals.

The *tuning cases* are the first draws of `generate --seed 51001 --fault-count 6 --switching-count 4 --sequence-count 4`: 464 cases, with 183 single faults up to 30 ohm.
The *tuning storms* are `protection_study storm --fourier --substations 60 --seconds 6 --round-trip-ms 10`, seeds 5101 to 5104, with `--zipf-exponent` 1 and 0 in turn: 427 faults up to 30 ohm, 253 of them bolted.
Both have 5 ms between a line's ends. A temporary trace named the bound that held each fault at each tick. A changed trip time changes the rest of a storm, so differences under one point are noise.

## The floor

A signal needs the later of two times. Both are exact, because the replay has no processing time.

| Path | Floor, ms | Why |
|---|---|---|
| Through the master | 1.5 + 10 | The second tick, for the bound on a clock error |
| A line's confirmation | 7.5 + 5 | The eighth tick, which no pulse of 7 ms reaches, and the far end's record of it |

So a line's floor is 12.5 ms in the mean, and a bus's or transformer's 11.5. Two thirds of the faults are on lines: a median of 12.5 ms needs nearly every fault at its floor.

## Before

| Part, ms | Floor | Typical line fault | Slowest 1% of the transient cases | Slowest 1% of a storm |
|---|---|---|---|---|
| Pickup: the first tick over the characteristic | 0.5 | 1.5 | 2 to 3, near a zero of the voltage | 1 to 2 |
| From there to the decision | 1 | 2.3: the current may still be a surge or a capacitor's inrush | 2 to 6 | 23: the bounds for impulses and saturation, which earlier faults have left |
| Both paths | 10 | 10 | 10 | 10 |
| The count of 8 ticks, beyond the command's arrival | 1 | 0.3 | 0 to 3: a zero crossing restarts the three ticks of one sign | 0 to 3 |
| The far end's record, beyond that | 0 | 0 | 5: an open or weak end sent only after its own command | 0 to 5 |
| Sum | 12.5 | 14.1 | 21 | 35 to 40 |

No machine computes during any of this. All of it is waiting: for samples, or for a path.

**The simulated waveforms were too fast.** Their filter had no impulse detector and no voltage samples, unlike a substation's. With both, the largest cause in a storm was one that the earlier studies could not see:
the impulse bound held about half of the 178 faults that took over 4 ms to detect, in 981. The earlier 3 of 170 bolted faults over 10 ms became 13 of 553.

## Changes

| Each in turn | Tuning cases, p50 / p99 ms | Storm faults within 15 ms | Bolted ones over 10 ms to detect |
|---|---|---|---|
| Before | 13.7 / 20.4, on the first 656 cases of all draws | 85.5% | 6 |
| An end replies to a record with a new differential | p99 from 20.5 to 17.5, the median unchanged | 2.1 points more | Unchanged |
| The impulse bound ends once the event is no pulse, and the current's rise refutes switching | 13.4 / 17.0; the rise alone gives 0.1 / 0.5 | 91.3% | 2 |

The reply and the rise were measured alone on a variant that had no impulse bound at all.

- **The reply.** An end without an onset did not know that its records were needed. It now compares each record that it receives with its own of that tick. The unsolicited records begin at 2 instead of 4 ms, so that a reply over 5 ms is in time.
- **The impulse bound** is each terminal's own, and lasts a cycle. A through current with a short half wave gave both ends of a line 1 to 2 pu, although it cancels in the differential. It now ends with the final refutation of switching. A pulse in a quiet grid never reaches that, and one during another event is left to the interlock: 9 of 394 such pulses up to 3 ms are now decided, and none trips.
- **The rise.** The bound for a switched shunt estimated the final current as the sample over 2.83, for a full DC offset. But an offset needs an inductance, which limits the slope. While the current of a series R-L circuit rises, its amplitude is at least the smaller of its value and its slope.

## The impulse bound also covered saturation

**Wrong guess:** that 8,500 coincident cases without a healthy decision had cleared that change. At its full size of 38,400 (`failure_sweep --fourier --dc-offset --coincident`, 4,800 from each of 9000000, 9100000 to 9700000), the sweep gave two, in cases 9400955 and 9702526. The former rule gives neither.
In the first, the time-domain differential lifted the bound of a saturated phase for one tick, and only the impulses of the chopped current had still held it. The sweep has no interlock, so whether a signal would have left is unknown.

The bound now stays while the terminal's bus section is unbalanced, as it does with one core. That was derived from the first case, and cleared the second, which was found later. Repeated on 4ae4ff9c, the 38,400 cases had no healthy decision. The figures below predate this fix.
So the time-domain differential is not secure by itself: tighten it before any other bound is removed. Case 9601971 had a line fault [without a row](bugs/closed-window-replaced-a-candidate.md), with the former rule too.

## On fresh seeds

[The transient test](transient-test.md#results) has the transient cases: 13.4 / 18.6 ms, so both goals are missed. The tuning cases' p99 of 17.0 rested on two faults. Of the 4,336 single faults, 114 take over 17 ms, and at least 110 of those over 7 ms to detect.
Release 0.6.0, which has no interlock, takes 13.2 / 18.6 ms on a quarter of the same cases. So the interlock now costs 0.2 ms at the median and nothing in the tail, and what remains is detection.

A storm of 20 faults a second in 120 substations, spread evenly over paths of 2 to 9 ms. *Short* faults have up to 30 ohm, and two paths that sum to at most 10 ms.

| | Short faults within 15 ms | Bolted faults over 10 ms to detect | On time | Host stalls; the longest, ms |
|---|---|---|---|---|
| `wabp simulate` with waveforms, 5242e859, seed 88201 | 111 of 113 | 3 of 201 | 400 of 400 | |
| Sampled Values on 32 cores, 2c6b9f0d, seeds 88201 to 88203 | 140 of 154; 54 of 103; 121 of 139 | 14 of 883 | 600; 588; 599 of 600 | 65; 6,624; 1. 114 |
| Release 0.6.0, alternating with those | 86 of 118; 68 of 115; 94 of 140 | 110 of 883 | 596; 583; 595 | 4; 1,189; 0. 38 |
| The same seeds at 5242e859, on a host that withheld 4 to 10 cores | 16 of 124; 6 of 123; 72 of 100 | 25 of 883 | 474; 435; 595 | 13,417; 14,119; 4,489. 202 |
| Release 0.6.0, alternating with those; its second run was invalid | 60 of 146; 24 of 140; 55 of 115 | 127 of 883 | 549; 432; 564 | 2,792; 9,713; 3,900. 78 |

No valid run tripped a healthy element. The first attempt did not start at all: with a lockout output, each substation polled forever for a deadline that was always a later clock reading than its loop's.

The short faults of the two quiet runs, in ms:

| Part | p50 | p90 | p99 |
|---|---|---|---|
| Detection | 2 | 5 | 26 to 27 |
| Both paths | 8.3 to 8.8 | 9.7 to 9.9 | 9.8 to 10 |
| From the tick to the master, above the path | 0.65 to 0.78 | 0.9 to 1.0 | 1.9 to 2.9 |
| From there to the verification, above the path | 0.30 to 0.35 | 0.55 to 0.63 | 1.1 to 1.2 |
| The interlock's wait | 0 | 2.7 to 2.9 | 4.3 to 5.3 |
| Inception to the signal | 12.5 to 12.7 | 14.7 to 15.4 | 36 to 38 |

Real processes add about 0.8 ms to the simulation. A fault that takes 5 ms to detect then misses 15 ms on paths of 9 ms, which is much of the difference between 98% and 89%.

## Tried and rejected

| Variant | Gain | Why not |
|---|---|---|
| No impulse bound at all | Storm 93.0% | A capacitor of 12% tripped its line when its ringing passed the current limit for one tick. With one core, a saturating CT's fault in `OneCoreSwitchingTest` had neither a trip nor a refusal |
| The time-domain differential on the sign of the whole current, instead of on the load and the earlier current; one more byte in the record | Storm 1 point, and 0.2 ms of mean detection | **It tripped a healthy line** (`RecloseSaturationTest`, seed 1999), although 6,000 coincident cases showed nothing. I had assumed that a saturated CT's reversed reading stays under 25% of its peak. Under a DC offset it is the whole alternating part |
| The same from two ticks | 0.7 points more | Rests on the row above |
| Ignoring the error bounds while the samples exceed 2.83 times them | 0.4 points, 0.1 ms | A flag for the bounds that grow with the phasor, for a gain within the noise |
| No hold while a capacitor may ring, as an upper limit for moving that test to the interlock | Lines 0.2 ms, buses 1.2 ms; the median 13.1 ms; the p99 unchanged | Still misses 12.5 ms. Each switching surge would become a `late` row, and use up the window of a flashover at the next stroke |
| One unsolicited record instead of ten, unless the voltage changes by 0.2 pu | Half the datagrams between ends | Loses 1.6 points with 5 ms between the ends |

## What stands in the way

- **The median.** For its first 2.5 ms a fault equals an uncharged capacitor, so a decision takes 3.1 ms in the median. Without that test the median is 13.1 ms, as above. The rest is the confirmation at a zero crossing: a fault at the voltage's crest has one at 8.3 ms, just when the count ends.
  One sample beyond it would do for a short line, but a long line's discharge [confirmed 14 of 670 pulses](far-end-confirmation.md#what-counts-as-a-lasting-differential) that way.
- **Faults with a short first half wave** take 5 to 7 ms to detect. Their phasor returns almost to zero, and they equal a ringing of 150 Hz until the second half wave has outgrown the first.
- **A fault with one infeed during another fault** still takes 23 to 40 ms. It equals the saturation of the other end's CT, which that fault may have prepared.
