# One wrong disconnector position

## Problem

Positions choose which breakers of a faulted zone trip. Five cases let a wrong input add or omit breakers, each where the currents that should have contradicted it were absent.
The earlier notes called their measurements equal to those of a healthy case. That was true of the currents at one tick, but not of the voltages, of the far end, or of the minutes before.

The rule is now the same everywhere: a set of breakers trips only if no single wrong input would need another set of closed breakers. Otherwise the fault is refused, or the stage is `late`.

## A line's disconnector

**A closed one reads open, and the far end has no infeed.** In the superimposed network the fault has the largest change of voltage. A connected end without current has the fault's own voltage, so it changes at least
as much as any end that feeds. A smaller change therefore proves the separation.

| Evidence | Result |
|---|---|
| The checkpoints' voltage angles | Not built. An idle line's ends differ by less than the VTs' 2 degrees |
| Absolute phasors (`line_voltages`) | Not built. Two VTs and a clock error of 0.6 ms leave over 0.2 pu, more than a resistive fault changes |
| The lowest phase's magnitude | Not built. A fault of 50 ohm at a strong 230 kV bus changes the voltage by 0.2 pu, and its magnitude by 0.02 |
| **The magnitude of the change, without zero sequence** | One byte. It needs no common clock, survives a reversed VT, and no vector group alters it. An end without infeed adds the drop that its unnoticed current could cause |

Two open positions, or open breakers, need no voltage, and no longer wait 8 ms.

**An open one reads closed, and the breaker beside it fails.** The near substation cannot know, so it no longer omits far breakers by its own position. It sends what it knows, and the far end decides.
The change of voltage is useless there, because after 120 ms the reference holds the fault. A second byte carries the dip of the positive sequence instead. A dip only ever turns `position_unproven` into `isolated`, when
a position reads open too, so a blown fuse alone omits nothing.

Three more wrong answers showed while this was written:

- A bolted fault stops the load of a radial line, so after 20 ms its disconnector read as unproven. That count now takes 1 s during a dip.
- "The line is the end's only source of voltage" was taken from the absence of currents. An idle parallel line also fits that, so every other branch must now be open.
- A far end in the failed breaker's own substation, as behind a transformer's disconnector, was never judged. It now is, by the same function.

## A double busbar

Figures are refusals among the 1,314 faults of `stations`, seeds 360000 to 360059, of which about 260 are of double busbars. No instrument fails, so each added refusal is pure cost.

| Change, cumulative | Refused |
|---|---|
| None | 12 |
| Refuse beside any closed bay without current, any selector that would be idle at an impedance ratio of 0.5 to 20, and any tie while a CT may be saturated | 43 |
| An idle bay follows its inputs unless a transfer may have been missed; a tie is proven in any linear phase; ratios from 0.9 | 19 |
| Ratios from 1.5, and the simulator's disconnectors have a third of a breaker's impedance | 11 |

The last row changes the simulated currents of ties too, so it is no strict comparison.

**An idle bay with both inputs wrong** is two failures, but a late position on both selectors is a natural pair. Reading both auxiliary contacts does not help: the GOOSE input already takes a contradictory double point as unknown, and these inputs are clean and wrong.
What helps is that a transfer leaves a trace. While both selectors are closed they take at least a third of the coupler's load, so the busbars are unbalanced for that time. The monitor remembers that until an input changes, and raises an alarm.
If the coupler has too little load to show it, the fault is refused.

**A tie that has just opened.** Its current leaves the phasors within the circle whose diameter is its former value. A tie counts only once the healthy part's sum is outside that circle, or after a cycle is not zero.

**A tie that reads open and carries nothing.** Kirchhoff's law around the loop gives its current from the bay's and the coupler's, with one unknown: the ratio of the coupler path's impedance to a selector's. Each phase of the load and
of the fault allows an interval of that ratio, and the fault is refused if the intervals meet.

With a ratio of 1 allowed, two equal circuits on alternate busbars were refused for as long as one was alone on its busbar, as in the example after one transfer. That state is common, and the ratio is not physical: a coupler's path
contains a disconnector to each busbar. It occurred only because the simulator gave every switch the same impedance. A closed reading is still overruled only if ratios from 0.5 exclude it.

Not chosen: tripping the busbar that is faulted under both explanations, and leaving the rest to a second window. It clears more than a refusal does, but its row would read `on_time` while the fault is still fed.

## What remains

- A selector whose input has failed closes in the very tick in which a three-phase fault begins, or later, and carries none of the fault's current. So does one that closes under 30 ms before a fault with too little load for [the increments](#a-tie-that-has-just-closed) to show it.
- A coupler's path with under 1.5 times a selector's impedance, or a busbar long enough that other bays' currents matter, can hide a tie that reads open.
- After a missed transfer, any later change of an input in that double busbar ends the suspicion.

## What the final campaign found

The first 12,833 faults of `station_failures` (from seed 3700000) had three violations, each now a test.

| Seed | Finding | Cause and change |
|---|---|---|
| 3700320 | A trip omitted a breaker | A tie that read open carried as much as another bay, so moving that bay explained the currents. The loop's law now takes the tie's measured current, not only zero, and a bay is moved only if no tie fits |
| 3700132 | A healthy bus tripped | A core failed and was repaired under 0.15 pu, too little to take it back into use. The other core then opened, and was trusted alone. An exclusion now ends if the cores have agreed for 0.1 s and then differ, unless the excluded one reads less. Lowering the load needed for a recovery would only have moved the limit |
| 3700125 | A stuck coupler had no row | Another fault took its current for 370 ms. A returning current is refused only while the bus is unbalanced, and a coupler's own section never is. It now takes that state from the double busbar |

With these changes, 11,117 faults of `station_failures` (from seeds 3900000 and 4100000) and 4,504 of `stations` (from 4000000 and 4200000) had no violation. At the earlier rate of one in 4,000, that does not yet exclude
further ones; the aim was 100,000 faults. The stub's proof by voltages takes 8 ms as before, and a tie can now delay a busbar's trip by a cycle. On the tuning seeds, the median time from inception went from 12.55 to 12.64 ms.

## A tie that has just closed

A selector closed 2 ms before a fault, read open, and carried none of the fault's current. Only the load refutes such a tie, and the reference of the load is 8 to 16 ms old and a cycle long, so the trip omitted the other busbar.

| Option | Verdict |
|---|---|
| Refuse whenever the fault's currents alone fit a tie | Not built. Most faults do, since all infeeds have nearly the same angle |
| Wait a cycle for the load in the healthy phases | Not built. It delays most busbar faults by 20 ms, and a three-phase fault has no healthy phase |
| A fixed threshold on the increments | Not built. At the noise that `ct_noise_a` permits, it would be about one standard deviation, and refuse every fault |
| **The increments, above the measured noise** | A current that leaves one part and enters another, while the zone's sum stays smaller, marks the reference as outdated from its first tick. Until a newer reference exists, any tie is possible, so the fault is refused |

## Two more findings

`station_failures` found each in a run of its own, among about 25,000 faults.

| Seed | Finding | Cause and change |
|---|---|---|
| 5200168 | A trip took both busbars, and omitted the coupler | A wrong input showed a tie, and a *healthy* phase of the saturated coupler seemed to prove it. A DC offset had taken half of its 0.6 pu, with harmonics under the noise. A smaller phase of a saturated CT may now have lost 2.5 times its reading |
| 5300763 | A trip omitted a bay that both late inputs showed on its former busbar | The monitor had seen the transfer, but forgot it because the bay had 0.24 pu and so counted as loaded. The sums tolerate 5% of their largest current too, which hid that load. The threshold is deleted: the suspicion now ends when no single move of a bay balances the currents |

The detector and the first of these changes were measured together: they add 4 refusals to 4,473 faults of `stations` (seeds 5100000 to 5100199).
The stuck breaker of seed 4100827 is in [its own report](bugs/returning-current-without-a-row.md).
