# A shunt that the plan lacks tripped its line when it was switched on

**Found by** an independent tester (a model).

**Cause.** The rule took any new differential current above the pickup for a fault.

**Fix.** `ShuntSwitchingBound` adds a terminal's current change to its error bound while switching can explain it: under 2.3 pu, with a voltage change
under 8%, in two phases after 8 ms, and balanced after 28 ms. A fault that weak has a high resistance to ground, and is seldom balanced.
The angle is not used, so one test covers reactors, capacitors and loads.

**What no rule can tell.** An undeclared shunt of impedance Z and a fault through Z at the same point are the same circuit, so every instrument reads the same.
The limits only choose the likelier cause. A load on one or two phases therefore trips, as the fault that it equals must.

Buses, larger plant and switching transients have [their own fix](undeclared-plant-tripped-its-zone.md).

**Cost.** A ground fault under 2.3 pu at each end takes 9 ms or more, one in two phases 29 ms, and a balanced one is refused. On 780 transient cases, together with the
[inrush](unipolar-inrush-tripped-transformer.md) and [surge](open-end-arrester-trips-line.md) fixes; times are for single faults in steady state:

| | Refused of 591, before and after | p50 / p99 ms before | After |
|---|---|---|---|
| Two cores | 30 | 2.4 / 9.2 | 2.8 / 9.2, all of it from the surge fix |
| One core | 140 | 20.4 / 62.0 | 20.4 / 63.7 |

**Tests.** `PlantDataTest.UndeclaredShuntIsRefusedWheneverItsPolesClose`.
