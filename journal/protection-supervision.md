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
fault by any local measurement. The test excluded that coincidence on the first 30% of the line.

## The excluded coincidence was mostly avoidable

A sweep of the line model over position, load, resistance and time offset tripped the healthy bus in 828 of 19,968 cases,
some at 60% of the line. All took the slow path, through its two exemptions. Refusing every such case would refuse each bolted
fault of a bus with a radial line, so the exemptions were narrowed. The table counts simulated CT failures within 18 ms of a
fault, half of them in the first 5% of the line, and single bus faults:

| Exemption | Runs with a healthy bus trip, of 24 with 8 failures each | Bus faults refused, of 384 |
|---|---|---|
| Before | 8 | 3 |
| Reactive tolerance 0.0005 pu, from 0.005; no current is exempt only for a load that lost its voltage | 1 | 6 |
| Equal sources also need a parallel circuit or a collapsed voltage | 1 (5 of 100) | 7 |
| Equal sources always need a parallel circuit (kept) | 0 (1 of 100) | 11 |

The first test for parallel circuits used an absolute tolerance, which took the opposite currents of a lightly loaded bus for
equal ones: 173 cases of the sweep tripped. With a relative one, 86 remain, all with an open CT at position 0. The property
test now starts at 1% of the line.

## An earlier fault in the reference

For 96 ms after a fault, the superimposed quantities compare with that fault. Two campaign runs tripped a healthy element
because the terminal that fed an external fault did not detect it before two CTs saturated. One bolted fault was refused
because both ends read reverse. One tick's changes need no reference, and now supplement both tests. Holding the result
for 20 ms was too short for a sustained saturation; it is held until the voltage recovers, for at most 96 ms.

Three rarer healthy trips had other causes:

- A CT saturated just above its knee had a steady, resistive error, and tripped the bus. The slow path is now blocked while
  a current has risen by twice the mismatch. It refused no further bus fault in `bus_faults_in_storm`.
- Two faults 51 ms apart saturated one CT, whose error reached 80.3%. The slope is 95% while its bus is unbalanced.
- A CT reversed while others of its bus were saturated, so that the mismatch was two thirds of its error. Restraining equal
  currents at both ends failed during the filter's ramp. Bounding the error by the mismatch's distance from its peak
  works. Doing so only after a change of sign missed the campaign's case; 45 degrees of rotation covers it.

One healthy trip in 5,620 runs remains: an open CT and a reversed CT on one bus, whose errors cancel. A bus fault
can cancel a CT's error likewise: one that began 10 ms after a transformer's CT opened tripped the transformer, in 1 of 1,200
runs with a single failure.

Together with the changes in refusal-rule.md, refusals rose from 4 to 7 of 12,000 in `dense_storm`, and from 2 to 7 of 1,404
in `bus_faults_in_storm`. `storm` still has none.

## A CT that fails just before a bus fault

One of 1,200 random single-failure runs tripped a healthy transformer. The error bound assumes that the bus mismatch equals
the failed CT's error, but a bus fault adds its own current with the opposite sign. A sweep aimed at the case (10 grids; the CT
opens or reverses from 35 ms before to 10 ms after the fault) showed that it was no rarity there.

| Of 320 bus faults and 320 line faults | Before | After |
|---|---|---|
| Bus faults with a healthy trip | 74 | 25 |
| The same, with the failure 10 ms or more before the fault (of 120) | 32 | 0 |
| Bus faults tripped on time | 131 | 92 |
| Line faults tripped on time | 233 | 143 |

The fix distrusts every CT that could explain a mismatch that began without a voltage change. Keeping all of them distrusted
after the failed one was identified refused a fault on a neighbouring line, so the set then narrows to that CT. The lost trips
are faults beside a CT that has just failed, which are refused 40 ms later anyway. The 25 that remain have the failure at most
5 ms before the fault, or after it; they need an error bound that does not rest on the mismatch alone.
