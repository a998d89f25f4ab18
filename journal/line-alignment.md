# Line alignment

## Problem

0.4.0 judged a substation's clock from path delays alone. 24 of the 25 healthy trips in its million-fault campaign were one
drifting clock, in the 0.65 s before the network noticed; 3 ms of asymmetry hid a 1.5 ms error for good. The checker excused all of them.

## The argument

Security has to hold only if the line is healthy, and a healthy line measures its ends' time difference at every checkpoint. Any
checkpoint therefore gives a valid bound, and the gate takes the least. On a faulted line the bounds mean nothing, which does no harm.
That is why the rule needs no "armed" state and stays a pure function.

| Option | Result |
|---|---|
| Test only the present tick for a pure rotation | Rejected by reasoning: with a 5 ms offset one end has seen an external fault and the other has not, which is no rotation. Kept as a second check, for drift faster than assumed |
| Refuse whenever the bound exceeds 0.6 ms | Rejected by arithmetic: two class 3P VTs take 0.2 ms and the age of a checkpoint up to 0.32 ms, so any fault decided 10 to 40 ms late would be refused |
| Angle from the currents only | Blind without load, and the 8-bit checkpoints resolve about 6 degrees. Kept as the second witness, for a failed VT or a wrong impedance |
| Above 0.6 ms, demand a residual over bound × current step | Chosen. It costs one byte, and also covers a line with no reference (bound 16 ms) |

## What failed

- A reclose onto a fault took 7 ticks instead of 3: open ends give only the buses' angles. Currents that rise from zero cannot reverse, so
  for 8 ms the time shift is limited to the larger current. The two ends' 39 degrees are also capped at 45 together.
- The one-core error bound already holds one step. Counted twice, it moved the median of switching onto a fault, on waveforms, from 4.0 to
  18.8 ms. Counted once, it is about 7 ms. The rest is real: the open far end may be about to close, 2.4 ms late.
- Wrong guess: that the host sees every clock step. Waveform cases that step only the merging unit tripped healthy lines in 5 of 40, mostly
  20 ms later, on checkpoints from before the step. Such a step leaves a gap in the sample counts, and a gap now expires the checkpoints:
  0 of 40. A step with no gap, in the milliseconds after an external fault begins, looks like an internal fault; it is an assumption.
- Offsets from 14.4 ms trip a closing line at 60 Hz, because they look like -2.3 ms. The network's limit went from 5 to 4 ms a clock.

## Cost

`protection_study WORKLOAD --seeds 8 --seconds 10 --cores 1`, with `find_alignment_defect` disabled and enabled. The median and p99 of
the time to the deciding frame were equal in all five.

| Workload | Faults | Refused without | With |
|---|---|---|---|
| `dense_storm` | 16,000 | 3 | 5 |
| `complications` | 2,218 | 25 | 27 |
| `adjacent_faults` | 320 | 13 | 13 |
| `instrument_failures_in_storm` | 1,720 | 47 | 47 |
| `bus_faults_in_storm` | 1,872 | 19 | 19 |

Without the gate, `clock_error_hidden_by_asymmetry.toml` has 27 violations of P6 with one core. A record grows by 2 bytes a checkpoint
and 1 for the step. Both are announced by a spare bit, so stored records decode unchanged.

## Saturation and a clock error together

Campaign seed 732306 tripped a line with one end 1.8 ms off. Phases B and C were saturated and blocked, phase A operated through the
rotation alone, and the gate passed because B and C fitted no rotation. Each guard covered other phases. A phase with a saturation bound is
now fitted alone and may keep that bound as a residual, and the gate tests every choice of cores.

Good clocks pay too, because a fault that is decided late has a bound over 0.6 ms. `failure_sweep` with 3,000 cases each, and one seed of `dense_storm`:

| Variant | Missed during a failure: `--coincident`, of 3,219 | `--single`, of 2,034 | `dense_storm`, overlapping p99 |
|---|---|---|---|
| No saturation bound | 267 | 44 | 8 ms |
| The bound plus the whole tolerance | 297 | 49 | 10 ms |
| Only the misalignment over 0.6 ms is added | 290 | 46 | 9 ms |
| The same, and without the ends' error bounds (chosen) | 275 | 46 | 8 ms |

On waveforms, one core refused 37, 42, 41 and 39 of 273 faults in swings, second faults and single-pole reclosing. With two cores the second
variant refused one more of 310 second, cross-country and reclosing faults than the first and the last, and raised the p99 of single-pole reclosing by up to 7 ms.

None of the four tripped a line in 9,000 cases with `--coincident --clock-error-us 750`, so that sweep cannot rank their security. The second
came first, because it adds the errors in full. But it counts the instruments' errors and 0.6 ms twice, and it refused a plain fault of
`end_fault_after_closure.toml`. The chosen one equals the differential's own threshold at 0.6 ms, and grows from there. Two attempts failed: with one core, the second slope in every phase with overcurrent at both ends refused
a fault beside a dead VT and over 10% of closings onto a fault. It now applies only to a phase that feeds a fault behind an end, and not at all while the other ends are open.

## Details at 4ae4ff9c

From `docs/clocks.md` of that commit.

### Line alignment

0.1 ms is 2.2 degrees at 60 Hz. Each end of a branch between substations puts into its checkpoints the angle of the
positive-sequence voltage at the midpoint or junction, V - share × Z × I. On a healthy branch the ends differ only by their clocks.

| The end's state | Tolerance of its angle |
|---|---|
| Normal | 2.1 degrees (class 3P), plus 10% of the voltage drop and the drop of the current's error bound |
| No `impedance` | 2.1 degrees, plus the drop of its current across 0.5 pu |
| Open, just closed, without both a position and a current in each phase, on a faulted bus, or with a phase under 0.1 pu | The bus voltage's angle, within 39 degrees; 45 for two ends together |
| Under 0.25 pu; in the previous row's states, 0.5 pu | No angle |

A steady through current bounds the angle too. The best checkpoint gives the bound on the misalignment, which grows by 10 us a
millisecond of its age: two clocks that drift apart by 5,000 ppm each. Without any, the bound is 16 ms. A gap in the measurements
expires the checkpoints before it.

| Case | The line | Refusal |
|---|---|---|
| A checkpoint fits a healthy line whose ends are over 0.6 ms apart | Does not trip, and raises `line_misaligned` | `misaligned` |
| Rotating an end by up to 72 degrees makes the three phases' currents sum to zero, within 4% | Does not trip | `alignment_unverified` |
| The bound is at most 0.6 ms | Follows the fault rule | |
| The bound is larger | Trips only if no rotation and time shift within the bound explain its currents, together with each phase's saturation bound and whichever cores are right | `alignment_unverified` |

A fault that one end feeds must therefore outlast the bound. That takes a cycle with a dead far bus or with neither voltages nor
load, and a balanced fault that all ends feed equally is then refused.

#### Closing onto a fault

An open line's bound is 2.1 ms at 60 Hz and 2.5 ms at 50 Hz, plus the angle between its buses. An end that reads `open` may have
closed that long ago. The line therefore trips once the closed end's current of that long ago exceeds twice the ends' charging bounds.
In the transient class `switch_onto_fault`, 99 faults up to 30 ohm took 6.0 ms at the median and 13.3 ms at most, from the closing of the first pole.
