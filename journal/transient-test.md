# The transient test

## Problem

The fault rule was tuned against the project's own phasor simulator. On 2,690 cases from a separate ngspice model, release 0.4.0
tripped a healthy line in 15 and refused 125 of 1,654 faults. That model had one network, one core, single events and exact clocks,
and it linked the product by hand. Tuning needs it in under a minute, and acceptance needs 10,000 cases and 300,000 failures.

## Port

The draws of the first network were kept, so that old cases can be named instead of stored (seven took 3.5 MB).

| Check against the separate model, seed 1 | Result |
|---|---|
| Netlists, 15 of each of the 20 classes | Identical text |
| Textbook relay on the same 945 records | Identical trips and times |
| The same on regenerated records, with other noise | Identical trips and times |
| Release 0.4.0 | The same 6 cases with a healthy trip |

## Storage

| Option | For one case | Verdict |
|---|---|---|
| COMTRADE FLOAT32, two cores | 1.8 MB | 19 GB for a set, and a change of the channel layout needs a new set |
| Primary waveforms, with the instruments applied by the judge | 2.7 MB a simulation; 0.45 s of CPU | Triples the time of each run |
| COMTRADE with 16 bits | 0.9 MB | Not tried: the step would depend on the fault's later peak |
| Second differences at 1/32 A and 1 V, byte planes, zlib | 0.56 MB | Chosen. The judge writes the COMTRADE files |

Caching plans was rejected: `wabp plan` takes 25 ms of a case's 200, and a cache could hide a change of the planner.

## Injected failures

A failure continues the plain run from its start, and only its substation's samples are estimated again.

| Option | CPU time a failure |
|---|---|
| A process and a whole replay for each | 140 ms |
| `fork()` at the failure's start | 28 ms, of which 11 in page faults |
| A copy of the monitors and the engine, with `mallopt` keeping freed memory | 19 ms with the plain runs; the same events in 1,500 failures |

I expected `fork()` to be nearly free. The copy requires that those classes hold no pointers into themselves; `tests/emt` compares it
with whole replays. Estimation is 45% of the rest. Estimating only the failed input was not built, because an unmetered feeder depends
on all the inputs.

## What the first version got wrong

- **Single-pole reclosing.** 0.4.0 missed all 9 closures onto a permanent fault. The cause was the test: the record keeps two poles
  closed after wabp's trip, so breaker-failure trips spread over the network and the first window never ended. An armed wabp prevents
  that reclosure altogether. In shadow mode, 0.4.0 misses none of 30.
- **Offsets of whole cycles.** With the clock declared good, 0.4.0 tripped a healthy line in 30 of 37 cases. Only the network's test can
  see such an offset, so the replay now runs the product's `ClockMonitor`: 0 of 40. The textbook relay has no such test: 39 of 40.
- **Clock steps.** With a step in the samples' time base that nothing reports, the alignment gate tripped a healthy line in 5 of 40
  cases (0.4.0: 12). A merging unit's step skips or repeats sample counts, so the replay now marks that gap: 0 of 40. This narrows
  the test, and a step without a gap is outside the product's assumptions.
- **Breaker failure.** The old judge accepted that trip until the last primary current of the record, which a reclosure moves to its
  end. It now uses the intervals of conduction.

## Second network

The overhead lines' earth return is a coupled loop. For the cable that matrix is not positive definite, because its zero-sequence
reactance is below the positive one, so the sheath is a shared resistance. The arms of the three-ended line are 35, 55 and 20 km,
although the plan's input divides a tapped line equally: real arms are unequal.

It found what the first network did not. On seed 9001, the first two-core rule had no healthy trip in 6,580 cases at 230 kV, and 19 in
6,576 at 400 kV. All were breaker-failure trips: 30 ms after the interruption, a saturated CT still delivered a decaying direct
current, of 240 to 1,400 A in the three cases that I examined. Release 0.4.0 had 20 and 137 healthy trips without a clock or VT failure.

## Details at 4ae4ff9c

From `docs/transient-test.md` of that commit.

### Model

| Part | Model |
|---|---|
| `230kv`, 60 Hz | Four substations: a double circuit, lines of 30 to 200 km, a YNd1 transformer with a saturating core |
| `400kv`, 50 Hz | Five substations: a double circuit, a 15 km cable, a three-ended line with unequal arms, a 140 km line, a transformer |
| Lines | Coupled pi sections from tower geometry, with a frequency-dependent earth return |
| Faults | Every type, 0 to 100 ohm or an arc, on lines, buses, the transformer's high side and feeders (in no zone). Local relays part the breakers after 80 ms |
| Instruments | Two cores for each CT, with independent burden, remanence, error (1%, 60 minutes) and noise; C200 to C800 saturation; VTs within 0.5% and 20 minutes, or CVTs; 80 samples a cycle |
| Validation | Each simulation's current sums, settling and distortion; in the plain network, the fault current against a sequence-network calculation |
| Baseline | Dual slope, one-cycle DFT, external-fault detector, second-harmonic blocking, on the first core. Its settings were fixed before its first run: do not change them |

| Classes | Content |
|---|---|
| One fault | Instrument and setting errors, arcs, untransposed and coupled lines, harmonics, 0.5 Hz off nominal, reactors, a series capacitor, an inverter, an open pole, unmetered loads and feeders, heavy through faults. `field` combines several |
| Switching | Lines, the transformer, capacitors, reactors, one pole, and closing onto a fault |
| Sequences | Three-pole and single-pole reclosing, half onto a permanent fault, also without position inputs or towards a dead bus; overexcitation by up to 45%; ground faults that grow for 50 to 800 ms; evolving, cross-country and overlapping faults; faults during a swing, a pole slip or a frequency ramp from up to 2 Hz off nominal |
| `vt_failure`, `clock_*` | `field` with blown fuses, or with one substation's clock wrong: offsets from 50 us to two cycles, drift to 5,000 ppm, or a step of its merging units alone, from 50 us to a cycle. The Sampled Values adapter receives such a unit's sample counts, and decides which ticks are valid |
| `inject` | One core opens, reverses or changes its ratio, or a VT fails, in a faulted phase or all three: under load, before, at or after the inception, at the faulted element, a neighbour or a feeder |
| `pulse` | A half sine of 0.3 to 7 ms and 2.7 to 148 pu in one phase of a healthy zone, superposed on a case with a change of the voltage. Two in three are in the steady state, and one is `during` an external fault or its clearing. `--timings before` starts them up to 20 ms before that fault, and `onset` within 12 ms of its inception |
| `bays` | Close-in through faults at both ends of the double circuit, which become a ring bus and a ring or breaker-and-a-half station. The breakers have unequal impedances and opening times, and in 40% of the stations one is open. The baseline sums each bay's two CTs. A case's name ends in its `--number` and `--draw` |

### Verdicts

| Verdict | Meaning |
|---|---|
| Tripped | A trip signal at each breaker of the faulted zone that carries current, decided within 100 ms of the inception, or of a gradual fault's full current |
| Withheld | Such a decision, but the interlock withheld one of those signals |
| Refused, missed | No such trip, with or without a refusal. A fault under 0.4 pu is undetectable and not counted |
| Healthy trip | A trip signal for any other decision. The records do not respond to trips, so a breaker-failure trip is right until the poles that local relays part have interrupted |

`judge` fails on a healthy trip, a miss, or over 0.05% of refused or withheld sudden faults where no clock or VT has failed. `inject` fails on a healthy
trip, a miss, or if under 99% of the faults trip during a CT failure. `pulse` fails on a healthy trip.

The first two print the faults tripped, withheld, refused and missed, those that only the reporter of last resort found, and the rows for healthy zones.
Give the build directory of another release to compare it on the same cases.

### Full sweeps

The set takes about 2 CPU hours and 7 GB, each `judge` 40 CPU minutes, and each of the others 5. `BUILD` may be that of release 0.6.0, whose commands count as executed on arrival.

```sh
tools/emt_run.py generate SET --seed SEED --fault-count 26 --switching-count 10 --sequence-count 13 --draws 6    # 10,824 cases
tools/emt_run.py judge BUILD SET --totals                       # add --cores 1, or --round-trip-ms 4
tools/emt_run.py inject BUILD SET --max-cases 500 --count 10000    # add --cores 1 --min-tripped-percent 0
tools/emt_run.py pulse BUILD SET --seed SEED                    # add --cores 1
```

`judge` also prints the times to the trip signal, with overlapping faults apart.

### Results

`generate --seed 62003 --fault-count 10 --switching-count 4 --sequence-count 5 --draws 16` gives 11,120 cases of every class, from 435 valid simulations. No setting was tuned on them.
At commit fcdb7519, with two cores; times are for tripped faults up to 30 ohm:

| | wabp | Release 0.6.0, on a quarter of the cases | Textbook relay |
|---|---|---|---|
| Cases with a healthy trip | 0 | 0 | 653 |
| Faults tripped / withheld / refused / missed | 7,872 / 6 / 410 / 0 | 1,978 / 0 / 94 / 0; wabp trips 1,974 of these | 81 of 8,288 missed |
| Single faults to the deciding frame, p50 / p99 | 3.2 / 7.6 ms | | 5.7 / 24.9 ms |
| To the trip signal with a round trip of 10 ms | 13.4 / 18.6 ms | 13.2 / 18.6 ms, without an interlock | |
| The same for overlapping faults | 14.3 / 45.3 ms | 13.5 / 45.3 ms | |

| On those cases | Two cores | One core |
|---|---|---|
| Healthy trips or missed faults with 10,400 instrument failures; healthy trips with 1,000 pulses | 0 | 0 |
| Tripped during a CT failure; with release 0.6.0 | 97.8%; 98.2% | 39.1%; 39.6% |

The goals of 0.05% refused, [12.5 / 17 ms](time-to-the-trip-signal.md) and 99% tripped during a CT failure are missed. Without a clock or VT failure, 50 of 6,848 faults are refused: 32 in single-pole clearing, 16 in overexcitation
and 2 in overlapping faults. Each withheld fault begins at a step of the merging units' clock. One core has its own results.

`bays --seed 36777`, at commit b78012d3: none of 1,008 cases has a healthy trip, against 206 with the textbook relay. Of 540 faults in a zone, 537 trip and 3 are withheld.
The rule was not adjusted on this seed.
