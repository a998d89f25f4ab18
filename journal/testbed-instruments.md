# The testbed's CTs: two cores, waveforms and a magnetizing curve

## Problem

Up to 0.4.0 a simulated CT had errors of 0.5% and 0.3 degrees, and "saturation" multiplied its phasor by a gain that began at
0.45, led by 35 degrees and decayed in 50 ms. The fault rule was tuned on exactly that. A two-core rule cannot be tested on it:
both cores would read the same, and there are no increments, harmonics or time to saturate. The Fourier mode of the harness and
the switchyard each had their own copy of a waveform model.

## Design

- The grid simulator sends primary phasors, DC offsets and each CT's condition. One source turns them into phasors, increments
  and samples. Phasors and increments are weighted sums of a few states, so a steady substation computes no waveform at all.
- Offsets are computed in the simulator, not in the source: a restarted substation has no history, and its increments would
  not cancel those of the far end.
- Only a saturating core runs in the time domain, and only its *exciting current* passes through the real estimator. Filtering
  its whole waveform would give it the estimator's ripple while its neighbours ramp, a differential current with no cause.

## What was tried

All sweeps use 0.4.0's rule with one core, on a scratch copy of 853a98b with the new `src/adapters/simulated`,
`src/testbed/power` and `tests/closed_loop`. That is also how to compare a later rule with 0.4.0 fairly.

| `failure_sweep`, healthy trips | Cases | Trips |
|---|---|---|
| Old instruments | 4,000 | 0 |
| Phase errors of +-60 minutes, offsets that outlive an opening, no minimum time to saturate | 4,000 | 14 |
| The same with the first 4 ms linear | 4,000 | 6 |
| The same with the old accuracy | 4,000 | 3 |
| Final: a lead of 0 to 60 minutes, offsets end at an opening, 4 ms linear | 6,000 | 2 |
| Final, but with `second_harmonic_pu` left at 0 | 6,000 | 4 |

- **+-60 minutes** also made the rule refuse 2 of 800 plain storm faults. The exciting current lags, so with a resistive
  burden the error is a lead, as in the transient test's instruments. With a lead, all of 2,000 tripped. The rule is
  nevertheless fragile at the limits of class 5P.
- **Offsets after an opening** were a wrong guess that "linear is good enough". They flowed through the open breaker and kept
  its CT saturated, which tripped a bus 40 ms after the clearance. Zeroing them in that terminal alone breaks the bus sum, so
  all offsets in the grid end together. That also shortens those of other simultaneous faults.
- **The first 4 ms** are linear by default because the one-core rule documents that assumption, and the old tests had it. Holding
  the flux under the knee equals a lower remanence, although at the worst angle and burden one beyond the opposite knee.
  `min_time_to_saturate_ms = 0` removes it.
- **The knee follows the largest current** since inception. Fixed by the first fault, a later one 25 times larger would leave
  the core with no output at all.
- **Sample noise** of 1.5 A raises the bus faults that the one-core rule misses in `--fourier --bus-only` from 8% to 17%: the
  estimator's `tick_current` amplifies it. The old harness had no noise within a tick.

## What real saturation does to the one-core rule

`failure_sweep --coincident --bus-only --cases 6000`, where a CT fails while others saturate:

| | Healthy bus trips | Bus faults without a failure that trip, of 209 |
|---|---|---|
| Old instruments | 0 | 183 |
| Knee at 0.5 to 0.8 of the current | 33 | 180 |
| Knee at 0.8 to 1.0, or at 1.0 to 1.2 | 23, 23 | 188, 188 |
| 0.5 to 0.8, and no steady-state trip while a CT's distortion exceeds 3% of the mismatch | 1 | 162 |
| The same with 1% | 0 | 161 |

The guess that an undersized core was to blame was wrong: a milder knee hardly helps. The trips come 31 to 66 ms after
inception, from the test for a steady mismatch, whose bounds on a saturated CT's loss describe the old gain and not a core.

## An unreported bus fault

If the CT of a bus's only source opens just before a bolted bus fault, the bus reads no current and no mismatch, and the line
looks faulted. The line was refused, because that CT is unverified, but the bus was healthy by its own records. The same doubt
now refuses both: a branch's refusal adds one for the bus behind each unverified CT. Making every dead bus with an unverified
CT a candidate was not tried, because each fault on a radial line would then raise one.

## Details at 4ae4ff9c

From `docs/grid-simulator.md` of that commit.

### Instruments

The simulator sends a substation its new steady state with the tick on which it takes effect. That tick already measures
one millisecond of it, so the waveforms change 1 ms before a fault's `at_ms`. Changes under 0.02 pu and 1% of current, and
under 0.002 pu of voltage, are collected for 20 ms. At each step a voltage jumps, and a DC offset with a time constant of
40 ms keeps a current continuous. All offsets end when a breaker opens.

The substation's source makes each tick's increments, or the samples of `--process-bus`, from these waveforms. Its phasors
follow each step with a ramp of one cycle, without the ripple and harmonics of a Fourier filter.

| | Current, for each core | Voltage |
|---|---|---|
| Fixed error of each phase | Class 5P: up to 1%, and a lead of up to 60 minutes | Up to 0.2% and 6 minutes |
| Noise of a phasor, standard deviation | 0.002 pu | 0.0001 pu |
| Noise of each of 4,000 samples a second | 0.006 pu (1.5 A at 230 kV) | 0.0003 pu (40 V) |
| Increment that wakes an idle substation | 0.05 pu | 0.01 pu |

A core with `ct_saturation` is simulated sample by sample. Its exciting current grows with the 22nd power of its flux, as in
the IEEE PSRC's model, and is subtracted from every reading. Each core draws a burden that puts its knee at 0.5 to 0.8 of the
largest current since inception, but not under twice the load plus 1 pu, and a remanence of up to 60% for each phase. Until
`min_time_to_saturate_ms`, the flux is held under the knee. Other cores are linear.

A measurement has the phase of its tick, whatever the error of the host's clock. Only a scenario's clock events shift its
timing and phase.
