# Telling a fault from a wrong instrument

## Problem

A failed or saturated CT makes a differential current on its line and on its bus. Blocking on direction does not stop a
reversed CT, and it masks real faults in storms. Figures are from `protection_study`, on 120 generated substations.

## Lines: an error bound, not a block

One CT's error equals its bus's mismatch, so each record carries that as an error bound, and the rule adds the bounds to
its threshold. This needs no detection and so has no race, and a heavy fault on another line of that bus still trips. VT
failures and open ends are handled alike, by a bound on the charging current. At first the two bounds were one field.
Spurious refusals after bus trips showed that an open-ended long line then never had a healthy checkpoint, and so could
never have tripped.

## Saturation: the wrong guess

The bound assumes one wrong CT. The simulator saturates two on one bus, whose errors cancel in its sum. Healthy trips in
the `complications` workload, in which half of the added faults saturate CTs:

| Step | Healthy trips / faults |
|---|---|
| Slope 80% while an end is reverse | 19 / 550 |
| Slope 80% for a phase with overcurrent at two ends, excluded from the sequence elements | 80 / 1,658 |
| Simulator corrected: no saturation below a knee of twice the load plus 1 pu | 14 / 1,109 |
| Overcurrent held for 20 ms | 1 / 2,218 |
| Slope 80% also while a terminal feeds a fault behind it | 0 / 2,218 |

The first row failed through the sequence elements, which a saturated phase operates against almost no restraint, and
through CTs that the simulator saturated at little over load current. The latter is not physical and is indistinguishable
from an internal fault, so the simulator changed, not the rule. The third row's traced trips all came as the fault
cleared: the current fell below the overcurrent limit while the error was still in the one-cycle filter. In the last one
the fault current had not yet lifted the measured current over the limit.

The random campaign then found three rarer healthy trips. Long faults had inflated the load estimate, so it now ignores
fault current. Small errors in two phases added up in the negative sequence, so phases under their pickup now restrain it.
And a CT saturated below its overcurrent limit while the voltage was already low. That fix costs dependability
(`dense_storm --first-seed 4 --seeds 3 --seconds 10`, 6,000 faults):

| Overcurrent limit of a phase under 0.5 pu voltage | Refused |
|---|---|
| Unchanged (the healthy line trips) | 1 |
| 0.5 pu | 9 |
| At most 1 pu, the simulator's lowest knee (kept) | 3 |

## Clock errors

A slope of 30% was expected to cover 0.5 ms, which rotates a current by 19%. Healthy lines tripped under clock drift all the
same. A time shift also moves the filter's ramp, so at its first tick one end sees the fault and the other does not. The
error bound now includes each tick's change. That moved the usual pickup of a bolted fault from 0 to 1 ms.

## A line beside a faulted bus

The bus mismatch restrains its lines, so their windows closed before the bus cleared. Dropping the bound once the bus was
classified as faulted was a mistake: a property test failed at once, because a misclassified CT then trips the line too. The
checkpoints of a faulted bus now read healthy instead, and the line gets its window when the bus has cleared.

## Buses: no second opinion

A bus zone has one substation, so nothing checks its CTs. The first classifier tripped when the voltage collapsed in the
tick in which the mismatch appeared. It tripped 3 healthy buses in 60 instrument failures; in the traced one a CT reversed in
the tick in which its line faulted. During the filter's ramp that is identical to a bus fault. The fast path now yields to the slow
one whenever a line's CT could have just failed, and the slow path requires a resistive mismatch: 0 in 180.

That refused 7 of 204 bus faults in storms, several of them because two equal sources look like one reversed CT.
Accepting such a fault if it began as one straight ramp and is resistive within 1% left 2 of 204.

A property test then found two more cases. A CT that opened 18 ms before a bolted fault was excused as a load that had
lost its voltage; that was fixed. A lightly loaded CT that opens 1 ms before a fault at position 0 cannot be told from a bus
fault by any local measurement. The test excludes that coincidence, and docs/fault-rule.md states it as a limit.
