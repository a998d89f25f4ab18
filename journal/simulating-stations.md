# Simulating and judging stations with listed switches

## Problem

The simulator and the checker assumed one breaker at each end of a branch. The local relays, the fault placement and the list of
necessary breakers all read the plan's zones, so a planner that derived a wrong zone would have been judged against its own error.

## Currents through a loop of breakers

| Option | Result |
|---|---|
| Merge the nodes that closed switches join, and divide the currents afterwards | Not built. Each operation changes the matrix's pattern, which the solver fixes so that it can refactor single columns. It also needs a second solver for each station |
| Each closed switch is an admittance of 10^6 pu in the same matrix | Chosen. An operation adds or subtracts four entries, and a breaker's current is that admittance times a difference of voltages |

The worry was precision, beside a leakage of 10^-5 pu on dead nodes. After 1,000 rounds of random positions of every switch, currents equal
those of a fresh solver within 10^-5 pu. For a fault on each branch of a 40-substation grid, each bus zone sums to under 10^-3 pu, and the breakers of each end
sum to the current of the same grid with single buses, within 0.2%.

The operating point holds each source's bus at its setpoint. Two setpoints 1% apart, a switch apart, would drive 10^4 pu, so joined
nodes share one setpoint and one voltage support.

All switches have the same impedance, so a loop divides its current by the numbers of switches. The transient cases draw them instead.

## Three windings

The branch model already was a star, so each arm only needed its own winding and shift. Against power-grid-model the largest error of 76 cases is 0.35%,
with a negative arm and a YNd5yn6 group. A point on a negative arm is no physical place, so such a transformer's faults are at its bushings.

## The checker

The record holds the plant as a graph without zones, and each switch's movements. The necessary breakers are the closed ones at the boundary of
what the faulted vertex reaches without passing a breaker. The planner's zone is only the label by which a decision is matched to a fault.

- A breaker too many is P6, and one too few is P4. Before, a zone that lacked a breaker would have been on time.
- A zone contains the breakers behind its disconnectors. Tripping one is excused only if it is open, or one of its sides is a bare conductor.
  The far end of an isolated line is neither.
- The local relays use the same graph, so they too are independent of the planner.

The first campaign showed that this was needed: every violation in 911 faults with a failed instrument was a wrong or late disconnector position
that added or omitted breakers. The check of zone membership passed all of them.

## Single buses are unchanged

Placement was rewritten on the graph, in the old order of search and of random draws. For 120 campaign scenarios with 9,538 faults, the faulted elements,
every channel of every update and the replicas' digest have the same bits as before. A first comparison through whole campaigns differed, but only because the two
builds had other protocol changes; comparing the simulator alone settled it.

## The campaign's cost

A fault costs what its area's substations cost for as long as it lasts, about 25 us a substation and tick, with a flat profile. One episode of 1.8 s at a time took 0.7 s a fault.
Overlapping episodes on separate plant take 0.37 s. Only the stations of 230 kV and above have listed switches, so a small grid holds two or three episodes at once.
100,000 faults therefore need about 10 CPU hours.

The overlap also found refusals that single episodes do not show: faults 90 to 200 ms after another one nearby.

## Transient cases

Switchgear is too short to change a current outside it. So `emt_run.py bays` takes the circuits' currents from ngspice, and solves the ring of breakers with drawn
impedances for each sample. One simulation then serves twelve layouts. When the first breaker of a bay interrupts, the second carries exactly the circuit's current,
which the simulated circuit already interrupts at a zero.

The dead line's voltage is set to zero instead of ringing down, and the only open breaker is one whose opening cannot split the ring.

`emt_run.py bays --seed 47001` at commit bcc8bf9d had no healthy trip in 1,008 cases, where the relay that sums each bay's CTs had 199. It refused 36 of 552 real faults,
all with C200 or C400 cores.

## What the campaigns found

Each row has fresh seeds, and counts the faults on time.

| Commit | `stations` | `station_failures` | Findings |
|---|---|---|---|
| 17155634 | 908 of 964 | 755 of 911 | 17 runs with a wrong breaker set, from wrong or late positions. 42 trips withheld without any failure: one CT of a bay often carries a small outflow in an internal fault, which made the bound of saturation infinite |
| e2319548 | 768 of 800 | 637 of 756 | Two runs with a late position and saturation tripped the other side of the disconnector |
| 4fc53dad | 2,355 of 2,416 | 1,952 of 2,277 | Double busbars omitted a breaker during a transfer in nine runs, and a position that read open did in one |
| b9b36568 | 700 of 715 | 336 of 385 | No violation |

A wrong guess: the withheld transformer faults looked like a problem of bays. With single buses, a saturating transformer fault 120 ms after a line fault was withheld as often, in 10 of 45 cases,
and commit 927992c7 refused 23 of them.
