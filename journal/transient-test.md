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
