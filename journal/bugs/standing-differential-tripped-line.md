# Plant that the plan lacked tripped its line, without a warning

**Found by** an independent tester (a model), from this journal: a cable without charging data, an undeclared reactor, or a tapped load.
A replay confirmed it. A load of 3.3 pu restrained a standing 0.3 pu, status read `protected`, and the line tripped when the load fell.

**Cause.** A checkpoint under the slope counts as healthy, so the end of the restraint looked like the start of a fault.

**Fix.** Each master keeps the least differential current of a branch's last full second. The branch trips only above 1.5 times that, and is
otherwise refused. If the current is large enough to be reported, the zone is listed as unprotected, with the reason and the alarm `standing_differential`.

**Open.** Such plant still trips its line at the moment when it is switched on. A tapped load then has the measurements of a resistive fault. A reactor
or a cable differs from a fault only in its current's angle, which takes a cycle to measure; waiting for it would delay every weak fault past the deadline.
Two merging units with one `svID` and one address are still read until their first conflicting sample.

**Cost.** A fault under 1.5 times the standing differential is refused.

**Tests.** `StandingDifferentialAlarm` and `PlantDataTest`, of which `UndeclaredReactorThatIsSwitchedInDoesNotTrip` is expected to fail.
