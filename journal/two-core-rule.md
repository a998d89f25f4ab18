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
