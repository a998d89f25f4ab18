# The two-core fault rule

## Problem

On waveforms from ngspice, 0.4.0 refused 7.6% of plain faults and tripped healthy lines. Most of its 3,700 lines inferred whether a
single CT had failed at the inception, and each sweep found new cases. A prototype in NumPy showed that a second core removes the
inference. It kept its latches for each zone and looked at two consecutive ticks, though. The product's rule has to be a pure function of one
tick's records, and a record may average about 6 bytes a terminal.

All figures below are from the transient test (945 cases of the 230 kV network, "tuning set") or from `failure_sweep`.

## What travels

| Option | Result |
|---|---|
| The mean of the cores, with half their difference as an error bound | Rejected on paper. With a reversed core the zone trips only if the far end feeds more than the near end, which loses about a third of the faults at a failed CT |
| One core, and the other as a vector only while they disagree | Chosen. It is exactly two out of two, and no record of a storm without failures carried it |
| Increments in each record, for an incremental differential of branches | Designed (three 1 ms means a phase, 15 bytes), then not built; see below |

A fast trip on increments alone would also break the window identifier: a checkpoint 2 ms after the inception still looks healthy in
phasors, so a later tick would name another window. The fast element would have had to wait for the phasor differential to pass its pickup anyway.
And the phasor element, whose error bound is its own last step, already is a two-tick test of the increments: the step of a one-cycle DFT
is the demodulated increment. So I first built only that, to see what increments would have to gain. It gave **2.2 / 4.5 ms** (p50 / p99) with no refusal
in 627 faults, against the prototype's 2.2 / 4.8 and the textbook relay's 5.2 / 19.1. Nothing was left to gain. Increments are used inside
the substation: for the bus's incremental differential, for directions, and to omit a transformer's inrush bound.

## Saturation without a latch for the zone

A relay detects an external fault by seeing the zone balanced at the onset. No substation sees both ends of a line, so each latches its own
direction instead: the network in front of a terminal is passive, so an event behind it gives a positive product of the voltage and current
increments. That alone blocks too much, because in a storm most lines have seen a recent external event. The rule needs to know that the CTs are linear.

| Step | Healthy trips |
|---|---|
| Linear if two of three hold: equal magnitudes on the cores, bus balanced, harmonics under 6% | 20 of 945 cases |
| Compare the cores as vectors up to sign, hold the harmonics for 10 ms, restrain the sequence elements | 0 of 945, but 143 of 6,000 in the sweep |
| Bound the error by the peak of the through current while any end is distorted | 25 of 6,000 |
| Require the bus balance after a fault, and suspect a core that reads nothing | 7 of 18,000 |
| Allow for saturation without distortion (below) | 0 of 18,000; then 116 of 350,000, most with three or four faults |
| Bound the errors of a DC offset; the same phase must operate on both cores | 14 of 300,000 |
| Correct an onset's direction by the energy since | See docs/internals/fault-rule.md |

Wrong guesses, in the order in which the data refuted them:

- **Equal saturation is rare.** Two CTs in series carry one current, so four cores saturate alike: they match, and the bus balances. Identical cores
  with one history do so in the field too. The through bound exists for this.
- **A saturated waveform has harmonics.** A DC offset on a soft knee took 19% of the fundamental at 4% of distortion. An offset above the AC
  amplitude blocks a core completely: it reads a clean zero. A chopped offset also makes a fundamental where no AC current flows.
- **A saturation error is not resistive.** It lags a current that lags the voltage, so it is often in phase with the voltage. The test was removed from the bus
  differential, and now only refutes a core whose mismatch no fault could draw.
- **One doubtful end can lose no more than the other end measures.** 150 trips in 18,000: early in a fault the load cancels the other end's phasor.
  It holds only if that end has measured no change at all.
- **One tick gives the direction.** The first 0.2 ms of a fault can show current before voltage, a fuse can blow in the same millisecond, and
  a second event need not double the increment. The next tick can now overrule an onset, and a decaying energy sum corrects it later.
- **Simulated phasors are undistorted, hence settled.** They ramp. Refuting a core in mid-ramp tripped 13 lines in 18,000.

A standing bound for blocked cores raised the storm's p99 for overlapping faults from 3 to 6 ms and made one fault late. Applying it only after
a sign of saturation brought that back to 4 ms.

## Dependability during a failure

Two out of two alone tripped 96.2% of the sweep's faults during a CT failure. Leaving out a core whose reading cannot be true gave 97.4%, and tripping a
branch while its bus is faulted 98.2%. What remains is mostly ambiguous: a core reverses at the inception, and its terminal feeds about half of the fault.
The two stories, a bus fault or a line fault at the CT, then have the same measurements.

## Other findings

- A reversed VT doubles the charging error. Detecting the reversal needed three mechanisms; raising the error bound to the line's charging current
  needed one, and costs only faults below that current. It also inverts directions, so they are distrusted for a minute after a VT failure.
- A saturated CT delivers hundreds of amperes for 30 ms after its breaker opens, which tripped 19 breaker-failure stages on the 400 kV network.
  That network was held out until then; the published figures are from other seeds, but it is no longer untouched.
- With a real magnetizing curve, the one-core rule's steady bus path tripped 33 healthy buses in 6,000 aimed cases. It now requires undistorted CTs, which costs
  19 of 180 bus trips in that sweep. It is the only condition added to that rule.

## Open

The fixes converge, from 1 in 40 to about 1 in 100,000 aimed cases, but each of the last rounds added a bound. A model-based test, which compares each end's
current with the one that the two voltages drive through the line, would replace the through bound, the blocked-core bound and the harmonics at once. It needs voltages in
every disturbed record, and a failed VT then has to be the one failure. It was not tried.

Closing onto a fault and steps of a merging unit's clock were open too; see closing-onto-a-fault.md and merging-unit-steps.md.

The last campaign (docs/internals/simulation.md) left five failures. The two of P2 have one cause: with a stuck breaker and a dead bus,
`TwoCoreSupervisor::update_verdict` left `faulted` as soon as the remaining mismatch (0.27 pu) dipped under the tolerance, and started a second window 78 ms later.
A dead bus takes no load, so its fault now lasts until no breaker carries current. The full campaign was not repeated after that. Seeds 746016 and 732306 are saturation during overlapping faults, which the model-based test above should address instead of another bound.

With Sampled Values on real processes (one machine, 335 host stalls), 99.25% of faults were on time from the last frame. From inception, 70.9% of bolted
faults met 15 ms on paths of up to 11 ms (goal 95%), and 85.4% on paths of up to 9.5 ms (goal 99%).

Each fresh million of campaign faults still finds a few failures: 3 runs of 5,999, then 6 of 5,532. Seed 1204089 is a healthy trip with no failed
instrument. Two ground faults begin 3 ms apart, one beyond each end of a line, and the second saturates CTs and evolves. The cause in the rule is not traced.
Seed 1232052 (P5) is probably the checker's error: the claim ends 448 ms after a backward step of 446 ms, as if a `held_until` from before the step
were converted with the offset after it. That is unconfirmed.

## Inrush with little second harmonic

One of 10,752 fresh cases tripped a healthy transformer 22 ms after it was energized, with one core and with two. A residual flux of
0.77 pu and 2.8 ms of pole scatter kept it saturated for most of each cycle, so the second harmonic was 11.9%, under the 15% that the
bound assumed. In 300 more energizations the least ratios were 13.7, 18.8 and 19.5%. The bound now assumes 7%. A ratio that depends on
the current was rejected on paper: low ratios need large currents, but the limit follows the air-core reactance, which no grid table has.

## Details at 4ae4ff9c

From `docs/fault-rule.md` of that commit.

### Differential

There are five elements: the three phases, negative sequence and zero sequence. Each compares the magnitude of the sum
of the terminals' currents with the largest of:

- the pickup;
- the slope times the largest terminal current of that element;
- half the pickup plus the terminals' error bounds and charging bounds.

The sequence elements replace the first and the third with a quarter of the pickup, plus whatever the phases that are
under those limits could contribute. Load therefore does not hide an unbalanced fault. `wabp explain` prints the values.

| The bounds cover | By |
|---|---|
| A clock error | The current's change in the last tick, so a line trips at its second tick at the earliest |
| A failed VT, an open pole | The charging current, which is compensated only on poles that conduct |
| Overexcitation | The fifth harmonic, less 2% of the current, divided by 10% |
| Transformer inrush | The second harmonic divided by 7%, and at least 0.9 times the DC component |
| An impulse that has ended: the ringing of a switched capacitor, lightning, a corrupt sample | 2.25 times its share of the phasor. An impulse has an area under 1.5 ms times its peak, or 2 ms if that peak is under 28 pu or was reached within about 1.5 ms. A steep front separates it from an earlier event's current |
| A surge that still flows | 1.6 times its share of the phasor, while it fits a half sine of 3 ms. With two cores and a balanced bus, these two rows end once the event has shown to be neither a pulse nor switching |
| Switching of a shunt that the plan lacks | 1.1 times the current's change, while that is under 2.3 pu and the voltage's under 8%; from 8 ms it must be in two phases, and from 28 ms balanced. While impulses show ringing, the voltage may change by 40% |
| The same on a line or bus, unless the current proves resistive from 13 ms, or from 8 ms in one phase | Up to 11.5 pu and 12%, in any phases; 40% if every voltage has risen. The current may drop at most 0.25 pu across the line |

An invalid reading or a bad clock gives the whole bus section bad quality. So does a start or a gap over 64 ms, until the next checkpoint.

A differential current that has lasted for 1 s raises the branch's threshold to 1.5 times itself. Status reports it as `standing_differential`.

### Tap changers

A substation that has all terminals of a transformer follows the ratio and angle of its first winding, without a tap input. It adopts the ratio of the two
voltages, less the series drop, when that halves a differential current of over 3% + 0.03 pu. The voltages must exceed 0.8 pu, and the
planned impedance must be right within a factor of 2.
What remains uncertain raises the error bound, as a share of the through current:

| Condition | Error |
|---|---|
| Always | What the voltages or the standing differential current show |
| No usable voltages, or ends in two substations | A further tap step of 12 degrees |
| The same without load: from the start, or after 100 ms | Any angle, until the currents agree. A fault must exceed 2.5 times the weaker end's current |
| The voltages differ from the adopted ratio by over 20% | The same |
| The ends' currents are equal within 16%, and no through current of 0.1 pu has shown that they are opposite | The same, because a reversed VT hides half a turn |
| The windings have different merging units | The adopted angle, up to their possible clock error |

### Two cores

A zone, or a breaker-failure stage, trips only if it operates whichever core of each CT is right. The substation sends one core's currents, and the other's only
while they differ by more than 5%. An *increment* is a waveform's change from one cycle earlier, and an *onset* a tick at which it doubles.
A swing or an off-nominal frequency gives every waveform a standing increment. After 100 ms without an event, the substation predicts
that increment and subtracts it, until one cycle into the next event.

### A failed core

| Evidence | Response |
|---|---|
| A core's stream is invalid | The other is used; `bad_measurement` |
| Under load, one core's waveform changes for two ticks while the other's and the voltage do not, and it reads less than the other or more than the load | The same, until the cores agree again under load, or agree for 0.1 s and then differ with that core reading no less |
| For a cycle only one core balances the bus at an undisturbed voltage; after a disturbance, the cores must have differed for 1 s | The same |
| That core reads no more than the other, and a bus fault could draw the mismatch | Both stay in use, unless the mismatch is as old as the measurements and that core reads a current. The bus is refused once, and at each voltage disturbance; `bad_measurement` after 1 s |
| A disturbed branch operates with only some choices of cores | The branch is refused |
| At an inception, one core measures an event in front, of over three times the load, and the other neither an opposite polarity nor more in any phase | Both take the first core's direction |
| During a fault, one core balances the bus, and the other reads 0 or has a mismatch that is not resistive; or one feeds a dead bus, and the other reads 0 and began to change before the voltage did | The other is left out while they disagree and the first stays steady, because it may only have saturated |
| The bus is unbalanced on both cores, with no voltage disturbance | The bus is refused, and its branches' error bounds grow by the mismatch. If a CT has one core left, the bus is refused until that core has balanced it under load |
| A CT has one core left | A bus fault that its reversal explains is refused. Its error bound grows by the bus's mismatch; beside an unmetered feeder, by any change without a voltage disturbance |
| The cores of two CTs disagree, after an onset that some choice of cores balanced | The bus is refused |

### Saturation in a branch

Saturation matters only while a current passes through the branch. A terminal latches `external` for 100 ms after an event whose
voltage and current increments do not prove it to be in front, and while it passes inrush: a second harmonic that outlasts a cycle, within 10 s of a DC component. So does a current above the CT's rating that began without an onset in front, as in a swing. Where a pole carried no current, the proof also needs a voltage
under 0.8 pu. A VT may always have been reversed, so a direction counts only while the ends' voltages show the same polarity.
With that flag at any end, or without directions, each phase's threshold rises:

| The phase at any end | Least threshold |
|---|---|
| Lacks two of three signs of linearity: the cores match, the bus is balanced, harmonics are under 4% | Blocked, unless the other ends have measured no change |
| Has harmonics over 10% that no onset in front of that end explains | The same |
| Has them within a cycle of such an onset, or has collapsed while its bus is faulted | Twice the peak increment of the event behind the terminal, plus the load; blocked without directions |
| Carries a through fault | 45% of the largest current |
| Always | 1.5 times the pickup |

A [time-domain differential](time-domain-differential.md) lifts the first three rows, and the bound for a DC offset, in an event's first 7 ms: while every terminal has two signs of linearity, and has fed the branch with more than its load for three ticks.

A reading has *collapsed* if it is under 30% of its recent peak. Within 200 ms of saturation, a DC offset may block such a core; its error
bound is then 75% of that peak.
A transformer's inrush bound is omitted for a cycle after a forward onset, and never exceeds its short-circuit current.

### Bus

The first and the second cores each have a differential. Both must operate in the same phase, after a voltage disturbance.
That phase's mismatch must flow at the instant of the tick, and exceed the bounds for impulses and switched shunts. Half of it must remain without the CTs
of open breakers, such as an earthed line's. A breaker counts as closed until its current ends, for at most 500 ms, or if its current has balanced the bus.

| Element | Operates when |
|---|---|
| Incremental | For two ticks, the 2 ms mean of the increments' sum exceeds twice the pickup plus 30% of their magnitudes. Blocked by an onset at which the bus was balanced, until 100 ms after its overcurrent. An internal onset ends that block only if every CT was linear, with no overcurrent, collapsed reading or inrush, and if it is five times the increments that have just passed through. Inrush through the bus blocks it too |
| Phasor | For four ticks, the mismatch exceeds the pickup and the slope. After such an onset it must also exceed what a DC offset can cause; and if a CT is distorted, every distorted CT must feed it for a cycle. The latter also holds for a mismatch that grows gradually |

If the bus was balanced while a CT carried over its rating, the incremental element must also exceed that through current, and a mismatch of 10 ms counts as such an onset.
A mismatch that lasts over 1 s at a normal voltage counts as a failed CT, and raises `bad_measurement`. One that a switched shunt explains does so after 0.1 s.
For 200 ms after a bus fault, a mismatch must outlast a cycle while all breakers are open: a parted pole conducts until its current's first zero.

### DC offset

After a closing or a clearing, a DC offset can saturate a CT at load current, with every sign of linearity. The loss is at most 1.41 times the largest
one-cycle mean that passed through the zone, decaying with a time constant of 100 ms, and at most the current.

| Zone | Least threshold of that phase |
|---|---|
| Bus | The pickup plus that loss; twice as much for the incremental element |
| Branch, while the loss exceeds 0.1 pu and two ends have had a DC component within 500 ms | The largest end's current, or 2.5 times the others' if that is less |
| The same, within 33 ms of a pole's first current | 1.5 times the largest, or 5 times the others' |

### Breaker failure and reclosing

A position input may be absent, late or wrong, so the currents decide. A pole is *faulted* if the tripped line's or bus's differential
showed fault current in its phase, or in two; if it alone conducts, under 0.9 pu of voltage; after a line's trip, if it conducts under 0.5 pu, or feeds the line under 0.7 pu; after any other, if it reached a fifth of the largest current. So is a pole that carries over twice the load,
with a voltage under 0.9 pu or over half the fault's peak. A CT's subsidence current and an unmetered feeder never count.

| After a trip | Result |
|---|---|
| The faulted poles interrupt 3 ms or more before the timeout | No stage |
| A second trip adds a pole, or a pole that had no current for 80 ms begins to conduct | That pole has the whole timeout from then |
| The position changes while a faulted pole still conducts | The timer runs on |
| The position opens and closes again, with no current at any tick between | The breaker has reclosed, however short the dead time |
| The faulted poles have had no current for 20 ms, and the position is open; or at the timeout, every phase has over 0.7 pu | The fault is cleared. A fault that returns, by a reclose or a flashover, has its own window and timer |
| They have no current, the position is closed, and a phase has under 0.7 pu | Another fault may have taken the current, so the stage is postponed, for at most 380 ms |
| The current returns within 80 ms of such a pause | The stage is due |
| It returns later | The breaker may have reclosed onto a dead bus. The stage needs a fault current that flows into the tripped zone 20 ms later, with a risen voltage; for a bus, a whole timeout later. Without a risen voltage, such a current is a new fault of the line. Any other current equals a weak infeed, so the stage is refused as `bad_quality` |
| It returns into the faulted bus for over 20 ms, and ends before that timeout | The stage is refused as `bad_quality` |
| A pole flashes over after 10 ms without current behind an open position, and interrupts again before the timeout | The same |
| A faulted pole reads no alternating current, but the bus's other CTs show one; or, unless its own branch tripped, the other core does | The stage is refused as `bad_quality`. Two cores that read nothing outweigh the other CTs |
| Any other pole conducts alone, with a confirmed current of over 8% of its CT's rating | The stage is refused as `bad_quality` |
| The substation restarts within 1 s, and the breaker may still conduct | The timer is lost, so the stage is refused as `missing_frames` |

A due stage trips only if its current is *confirmed*. Otherwise it is refused as `bad_quality`.

| The current may be | Confirmation |
|---|---|
| Spurious, in one core | The other core shows it, or the bus's other CTs do, with a mismatch below both their sum and the reading. No lapse may exceed 80 ms |
| Induced in an earthed line: the position has read open since before the trip | The bus's other CTs show it |
| Load or an external fault's: a line tripped for another phase alone | The pole conducts alone, its phase had a differential current over half the pickup at the trip, and it has carried over twice the load since the fault's first cycle. Otherwise a further trip must include it |
| A reclose's: a line's current returned after over 80 ms | The bus kept a voltage, and feeds the line with positive sequence. The pole has a fault's angle, over 0.1 pu of voltage, and either under 0.7 pu or over its CT's rated current |

A reclose onto a fault is refused as `window_closed` if another end has a phase under 0.7 pu and no open position, because nothing then proves
that the first fault had ended.

### Terminal record

| Field | Bytes | Content |
|---|---|---|
| `direction` | 1 | `forward` or `reverse` when the current differs from its value 64 to 96 ms ago by the CT's disturbance threshold + 3%; `unpolarized` if an instrument has also failed; `weak_infeed` when only the voltage differs, by 2%; `open`; `none` |
| `currents` | 18 | Three phasors, compensated for charging current, ratio, phase shift and zero sequence, with their bounds |
| `checkpoints` | 13 each | The currents, in 8 bits, at the last three multiples of 32 ms (more with a trip delay), each with the tick of the next change and a voltage angle |
| `voltages` | 17 | The voltages divided by the branch's impedance, and what is known about a single core. With one core while disturbed or open, and always beside an unmetered feeder; with two in a heavy forward fault, and at every eighth tick of a lighter one, for a far end with one |
| `line_voltages` | 6 | The voltages behind the conducting poles, for the reporter of last resort. Only at a line end with over 0.1 pu of shunt current |
| `cores` | 7 | With two cores: the flags, distorted and offset phases and through bounds above. 18 more for a core that disagrees, and in a bus fault for the uncompensated currents |
| `rising_current` | 3 | The largest phase 2, 3 and 4 ms earlier, for 8 ms after a line's current has started from zero |
| `samples` | 13 | While a branch's current is disturbed: its instantaneous change in the last three ticks, and 7 to 9 ms earlier |
| `end` | 1 or 3 | Only in a zone with such ends: the end's number, the state of its disconnector, and the change and dip of its voltage |
| `unit_skew` | 0.5 | The bound on the clock error of the CT's merging unit |
| `since_age_ms`, `bus_age_ms` | 4 | Ages of the pickup, of the tripped or breaker-failure window, and of the bus window or the last mismatch |
| `flags` | 1 | See `TerminalFlag` in `src/common/core/terminal_record.hpp` |

Increments never travel. Direction is the sign of the superimposed power at an impedance angle of 75 degrees, summed over the sequences. The
reference follows an off-nominal frequency. An earlier fault can be in that reference, so while the voltage falls, the
changes of one tick also identify a forward fault, or one behind the terminal. A substation sends every tick while any record is picked up.

### Measurements

The transient test has the results on independent physics.

`build/bin/protection_study storm --cores 2 --seeds 10 --first-seed 9700` runs the grid simulator, the monitors and two decision
engines in a closed loop, on 120 generated substations with 20 faults a second.

| 4,000 faults | Two cores | One core, from seed 47200 |
|---|---|---|
| Refused | 0 | 3 |
| From inception to the deciding frame, single faults, p50 / p99 | 2 / 3 ms | 2 / 10 ms |
| The same, overlapping faults | 2 / 4 ms | 2 / 8 ms |
| Mean size of a record | 67.5 bytes | 68.7 bytes |

`wabp simulate` gave no healthy trip in 2,000 random runs in which a second fault saturates a CT during an uncleared one, nor in 2,000 with saturation and
a drifting clock under overload.

`build/bin/failure_sweep` aims instrument failures at faults on a bus, its branches and its feeders, with second faults, reclosing
and clock errors of 100 us. Its CTs saturate at 50 to 80% of whatever current they carry, which is harsher than real ones.

| Option | Effect |
|---|---|
| `--cores`, `--single` | 1, 2 or `mixed`; exactly one failed instrument in each case |
| `--min-time-to-saturate-ms` | Default 4 |
| `--coincident`, `--paired`, `--remanence` | Up to four faults; two CTs of one bus fail together; a CT reverses at a second fault |
| `--fourier --dc-offset` | Estimates the phasors from waveforms, as with Sampled Values |
| `--has-source` | `true` or `false` on every branch, instead of the planned values |
| `--bus-only`; `--cases 1 --trace` | Judges only the bus; prints one case |

| Sweep | Cases | Healthy trips | Faults tripped during a CT failure |
|---|---|---|---|
| Two cores, `--single --min-time-to-saturate-ms 0` | 328,299 | 0 | 97.3% |
| Two cores, `--single --fourier --dc-offset` | 85,296 | 0 | 95.0% |
| Two cores, `--single --coincident` | 109,731 | 0 | 91.1% |
| Two cores, `--single --coincident --fourier --dc-offset` | 42,790 | 0 | 82.5% |
| One core, `--single` | 10,558 | 0 | 37.3% |
