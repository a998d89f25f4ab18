# CT failures near faults

## Problem

Each record bounded its CT's error by the bus mismatch. A bus fault or a second wrong CT cancels that error in the sum, and
healthy branches tripped. A CT that failed near a close-in fault tripped its healthy bus. A random campaign showed 3 such
trips in a million faults, too few to design against.

`failure_sweep` aims at them, open-loop, at about 4 ms a case. The earlier rule had 872 healthy trips in 18,000 cases (288
buses, 584 branches), apart from 29 with the measurements of an ordinary fault. The present one has 7 and 29 in 102,000.
The sweep grew during the work, so counts from different steps below are comparable only within a row.

## What cannot be fixed

A load's CT that opens as a bolted three-phase fault begins just behind it reads, sample for sample, like that load in a bus
fault. Refusing one refuses the other. The rule therefore trips when the measurements are those of a whole class of ordinary
faults, and the sweep tests this by simulating the ordinary fault.

The opposite choice was made for a bus fault of which one terminal feeds half. Tripping would make every reversal at the
inception of a close-in fault a healthy trip, so it is refused. The last sweep missed 14 single bus faults, and 16 with
saturation; this was the usual cause among those traced. A short-circuit study in the planner could name the terminals that really feed
half; it was not built.

## Branches

| Step | Result |
|---|---|
| Mark every CT unverified during and after a mismatch; trip only if the voltages locate the fault without it | Healthy branch trips 943 to 1 of 30,000; missed branch faults 48 to 83 |
| Trust an unverified CT once the currents settle and fit no failure (rejected) | 19 healthy trips in 60,000, with intermittent failures and saturation |
| Trust a CT that keeps reading any rising current (rejected) | Missed 83 to 57, healthy 1 to 15 |
| The same, only for a current out of the bus that rose for three balanced ticks (kept) | Missed 61, healthy 2 |
| Wait a cycle whenever a reading fits a CT that has just failed | Bolted pickups within 3 ms fell from 98.9% to 95.3% |
| The substation reports that a reading falls more slowly than an open CT's; tolerance halved | 97.5% |
| No wait for a reversal above 1.6 pu, together with no slope 2 for a located fault | 99.1%; but 35 healthy trips in 48,000 with a failing VT and saturation |
| The residual must have the direction of the differential current | Those fell to 0; still 99.1% |
| No slope 2 where no second current of the bus could saturate | 99.2%. The aim of 99.5% is missed: the traced delays are faults near one end during a through fault, and radial lines. |

Sending the voltages costs 17 bytes for each disturbed terminal. They are announced by a spare bit and sent only if the
configuration has the impedance, so stored logs and a rolling upgrade needed no new version. Superimposed voltages would locate
weaker faults; they were not tried. The station monitor's time rose from 0.19 to 0.36 us a terminal.

Wrong guesses:

- A dead bus was thought to end all doubt. A reclose then tripped the failed CT's line. Keeping the doubt did not fix that
  by itself: the filter still held the dead bus's voltage, which located a fault on the healthy line.
- A CT that reads its earlier load was thought verified. After an outage a reversed CT can read just that.
- Detecting two simultaneous reversals raised a false instrument failure in plain storms (2,701 ticks in 40 runs), until
  changes under 0.1 pu were ignored (0).

## Buses

[bus-leave-one-out.md](bus-leave-one-out.md) later replaced this classifier.

Saturation destroys the exact signature of a failed CT, so the classifier now keeps what the first 4 ms showed.

| Step | Result |
|---|---|
| Keep the onset's suspects | Healthy bus trips 196 to 41 of 30,000; missed bus faults 62 to 153 |
| Expect the filter's exact decay, and notice a CT that recovers | 16 of 90,000; missed 219 of 90,000 |
| The same in storms, on 50 substations | 74 bus faults refused or missed, against 32 before: any remote fault looked like an outflow |
| Count an outflow only if the mismatch continues its ramp, and ignore phases with a small mismatch | 22 |
| Let faults begin between two ticks, as they do outside the simulator | 70 healthy bus trips in 42,000: every test had assumed a whole first tick |
| Measure from the first unbalanced sample too, and confirm on two ticks | 3 |

A campaign then tripped a bus with saturation alone, which began in the tick in which the voltage changed its trend. The
onset path now needs a mismatch of twice any earlier current in its direction.

## Dependability

Refusals in `protection_study`, on the same seeds; the change of the refusal rule in the same period contributes too.

| Workload | Faults | Before | After |
|---|---|---|---|
| `storm` | 8,000 | 0 | 0 |
| `dense_storm` | 20,000 | 19 | 3 |
| `complications` | 8,314 | 32 | 23 |
| `bus_faults_in_storm` | 7,020 | 15 | 17 |
| `adjacent_faults` | 1,200 | 5 | 12 |

The last row is the price: a weak or close-in fault cannot be located while its neighbor saturates a CT. In the sweep, the share of
faults tripped despite an instrument failure fell from 64% to 58%.

## The sweep's own mistakes

It first took the saturation knee from a half-filled filter, which saturated CTs below their load. Its comparison indexed a
terminal of the wrong substation and corrupted the heap; valgrind found it. It also saturated different CTs in the ordinary
fault, and so counted 7 identical cases as distinguishable.

## What remains

Each sweep on fresh seeds has found new cases at about the same rate, 7 in 102,000, so single fixes no longer converge. In the
sweep from 5,000,000, five of the 7 had a CT that failed at the inception or without current, and probably equal an ordinary
fault until the trip. The other two were fixed. The sweep from 6,000,000 then found 6002888, 6014022, 6019354, 6050993,
6059549, 6062842 and 6087648. All but 6050993 have several wrong CTs on one bus. Missed bus faults were 238 in the first sweep
and 286 in the second; the fixes' share of that rise was not measured.

## Waiting out a possible reversal

Case 6050993 had one reversed CT and was distinguishable. A line whose currents resemble a reversal now waits for the filter up
to a differential of 4 pu instead of 1.6 pu, unless the voltages clear it. That removes this case and 6087648; the sweep was not
repeated. It costs speed: 605 instead of 611 of the same 615 bolted storm faults pick up within 3 ms. All 1,200 faults still trip.
