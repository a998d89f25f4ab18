# Solving the grid in real time

## Problem

Sixteen storms on 1,400 substations are 320 faults a second. Each has an inception, two openings and a return to service,
so most ticks change the network, about 20 faults are active, and about 100 lines are out. One simulator must keep ahead of
real time.

## Solver

Measured on the positive-sequence matrix of the generated grid (1,750 buses, 2,694 branches) with a scratch program, three
runs, CPU time on a loaded host:

| | KLU | Own L D U |
|---|---|---|
| Entries of L | 9,283 | 9,687 |
| Refactor after one branch changes | 366 to 378 us | 148 to 151 us |
| Thevenin data of one fault site | 52 to 55 us (a full solve) | 10 to 11 us (two elimination-tree paths) |

For three sequences and 20 faults this is 4.3 ms against 1.1 ms a change, which justified writing the factorization. Eigen
still does the ordering and the dense fault equations. Compensation on a fixed factorization was rejected without a trial:
the lines that are out would make its dense system hundreds of rows.

Wrong guess: I estimated 20 us for a partial refactorization and 200 us for a whole solution. In a planar mesh the columns
near the root are dense, and every path includes them.

## Whole simulator

CPU time for 5 simulated seconds of `grid_simulator_benchmark`. Other builds loaded the host, and equal runs differed by up
to a factor of two.

| Version | 120 substations, 20 faults/s | 120, 200 faults/s | 1,400, 320 faults/s |
|---|---|---|---|
| A solution for each changed tick | 42 and 46 ms | 495 and 598 ms | 10.3 s |
| `-ffinite-math-only`, which removes the NaN check from complex products (run beside the first) | 21 ms | 248 ms | not measured alone |
| The same later, at a load average of 94 | 35 ms | 392 to 417 ms | |
| Also a 7 ms time step, for this load only | | | 2.7 and 3.5 s; 4.0 to 6.3 s at a load average of 94 |

A 7 ms step left no slack on a loaded host, so it was timed alternately with 15 ms, three times each, at a load average of
about 46:

| Step | 1,400 substations, s | 2,000 substations, s |
|---|---|---|
| 7 ms | 5.2, 4.5, 6.0 | 5.9, 6.9, 7.0 |
| 15 ms (chosen) | 3.1, 2.8, 3.0 | 4.1, 4.3, 3.0 |

That is several times the sum of the parts above. The samples fall on loads, so preemption probably empties the caches
between steps. There is no measurement on an idle host yet.

The profile was flat (refactorization 17%, back substitution 15%, change detection 17%, paths 13%), so no local change
could give the missing factor. The time step can: breakers still open within 33 to 50 ms, and runs of one area keep
single ticks. Its cost is that faults of different areas more often begin on the same tick. Taking the negative-sequence
factors as the transpose of the positive ones would save an estimated 15%; it was not built.

## Operating point

Newton-Raphson may diverge on derived or incomplete data, and a testbed that refuses a grid is useless. A DC flow gives the
source angles, and one linear AC solution then gives a state that satisfies Kirchhoff's laws exactly. On all ten public
grids, up to case13659pegase, every voltage is between 0.86 and 1.2 pu. Loads are admittances, so the flows only
approximate a case's own solution.

## Detectability

A fault first counted as detectable if its current exceeded the pickup in any solution. A random campaign then showed
unreported faults that had 0.6 to 2.3 pu for one or two ticks, until a nearby fault took their voltage. No phasor ever
showed the pickup current. The criterion is now the current's mean over a cycle.

## Validation

The first comparison with power-grid-model passed, with a largest difference of 0.25%. The reference splits a faulted line
into two pi sections, and this solver keeps the charging at the ends.

The first model of CT saturation had no knee. It scaled two current transformers of one bus to 0.45 for a 90 ohm fault at
1.1 times the load current, which no real one does and no relay could tell from an internal fault. It now has a knee at
twice the load current plus 1 pu.

## Three sequences at once

On 199 machines, replicas fell seconds behind. A missed fault lasts 400 ms instead of 50, more active faults make a solution dearer, and a late replica causes more misses. Those machines ran at about half the speed of the one below, with up to half of their time stolen.

The profile had 64% in three loops over the same sparse pattern, each run once for each sequence network, with both triangular factors. But the negative-sequence matrix is the transpose of the positive one, and the zero-sequence matrix is symmetric. So one lower factor
with three values an entry holds everything, a row of the inverse is its column with two values exchanged, and half of the transfer impedances follow from the other half. The positive and the negative sequence share each SSE2 instruction. A path is now solved in a dense
workspace instead of by merging indices. These were made together, and not timed apart. An earlier trial of reciprocity alone had shown no clear gain.

`grid_simulator_benchmark --benchmark_filter=replicate`, one run each on a loaded host: cores for 16 storms, and in brackets the lag at p99.9 in ms.

| Faults missed | 0 | 20% | 50% | All, for 2 s |
|---|---|---|---|---|
| Before | 0.17 (4.8) | 0.27 (6.7) | 0.36 (13.1) | 0.25 (24.0) |
| After | 0.077 (1.8) | 0.080 (2.0) | 0.11 (4.0) | 0.11 (10.4) |

On the machines, a replica went from 65% of a core, behind, to 29%. AVX2 was not used: the three loops are now a third of the time, and a second code path would have to give the same bits.

## Details at 4ae4ff9c

From `docs/grid-simulator.md` of that commit.

### Network model

The three sequence networks are solved as phasors after each change, with any number of simultaneous faults of any type.
Lines are pi sections with two to four ends. Transformers have a ratio, a phase shift and a vector group; one with three
windings is a star, and its faults are at a bushing. A closed breaker of `breakers.csv` is a reactance of 10^-6 pu, and a
disconnector a third of that. Sources are
voltages behind their subtransient impedance, and loads are admittances.

The pre-fault state takes its source angles from a DC power flow in which an island's sources share its load, and holds
each source bus at its voltage setpoint. A load bus outside 0.94 to 1.08 pu gets voltage support. All load is scaled
down if it would put more than 35 degrees across a branch.

Not modelled: rotor dynamics, off-nominal frequency, inrush, and mutual coupling of parallel lines.

`build/tests/power_tests` compares every branch current of 76 cases with power-grid-model 1.9.68: four fault types, bolted
and through 20 ohm, on buses, parallel and tapped lines, behind six kinds of transformer, two of them with three windings, with an open end, and three at
once. The tolerance is 1% or 0.01 pu. The largest difference of a phasor is 0.25%. `tools/make_short_circuit_reference.py`
regenerates the reference data.

### Faults and breakers

| Subject | Behaviour |
|---|---|
| Element | Drawn from those that the area owns, that have been closed for 100 ms, and that have such a path to a source. A fault with `name`, `relative_to` or named plant is placed before the run, and other faults avoid its element and its supply for 1 s before it. If there is no element, the run is invalid. |
| `terminal:NAME` | An end through which the network feeds the fault; with `element_name`, the first such end. `position` is measured from it, and `stuck_breaker` applies to it. For a repeated fault it denotes the next occurrence, or one that began under 50 ms ago. |
| Type | If not given: `ag` 65%, `bc` 15%, `bcg` 12%, `abc` 8%. |
| Storm | The first fault at once, the others at uniformly random times. Half are bolted; the others have 0.5 to 5 ohm or, for half of those to ground, 5 to 50 ohm. Lines have a fixed random rank, and are drawn with the weight rank^-`zipf_exponent`. |
| Detectable | A fault whose own current, as a one-cycle phasor, reaches the documented pickup of the fault rule. |
| Breaker | Opens 33 to 50 ms after its trip; each has its own time. With one pole open, its position reads closed, and the secondary arc goes out at once. |
| Local relays | They follow the switches' states, not the plan's zones. Zone 2 trips 333 ms after inception, and the breakers around a stuck one trip at 453 ms. The far ends of a station without DC supply trip at 333 ms for its buses, and at 453 ms for its branches; a generator in it feeds the fault until 650 ms. With `local_clear_ms`, all ends are open by that time. |
| Return to service | All ends together, 250 to 300 ms after the last one opened, or `reclose_after_ms` after clearance. A `permanent` fault strikes once more at that reclose. A stuck breaker is isolated 50 ms after clearance. |
| `ct_saturation` | For 150 ms from inception, on the fault's terminal and on the CT through which most current reaches the node behind it. |
| `instrument_failure` | One phase or all three, of the VT or of one core of the CT, drawn from the seed. |
| `power_swing` | The western half of the area's sources swings by up to 60 degrees at 1 Hz. |
| `overload` | The area's loads ramp to 1.8 times in 250 ms. |

### Speed

`cmake --build build --target grid_simulator_benchmark && build/bin/grid_simulator_benchmark`, on one core of a 32-core
AMD EPYC VM that other work loaded fully:

| Load | CPU time a simulated second |
|---|---|
| 120 substations, 20 faults a second | 7 ms |
| 120 substations, 200 faults a second | 80 to 100 ms |
| 1,400 substations, 320 faults a second | 0.56 to 0.85 s |
| One area's replica of those 1,400: lag of 4 ms at p99.9 on a core of its own | 0.16 to 0.18 s |
| 2,000 substations, 320 faults a second | 0.59 to 0.85 s |
| One substation's source, with a bus and four two-core CTs: idle, and with a step every 10 ms | 0.2 and 0.5 ms |

The time step is 1 ms while the scenario's peak faults a second times the number of buses is at most 100,000, 5 ms up to
250,000, and 15 ms above. Inceptions and breaker operations are then delayed to the next step; the report has the actual
times.
