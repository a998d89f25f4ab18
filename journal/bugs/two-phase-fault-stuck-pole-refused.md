# A stuck pole of a two-phase fault was refused

**Found by** an independent tester (a model), on the real programs.

**Symptom.** Line AB had a b-c-ground fault at B, where poles a and c opened and pole b stuck. The breaker-failure stage was refused as `bad_quality`. With pole c stuck instead, it tripped.

**Cause.** A line trips 2 to 4 ms after the inception. A phase whose voltage was near a zero has then drawn little current, so the trip named one phase in about 30% of multi-phase faults.
Since [a dip tripped healthy buses](voltage-dip-failed-healthy-poles.md), no other pole could be confirmed.

**Fix.** The trip also marks a phase as possibly faulted if its differential exceeds half the pickup plus the charging bound, and 10% of its restraint, unless it carries a through fault.
Such a pole is confirmed while it conducts alone, and has carried over twice the load without a break since the fault's first cycle.

| Rejected on paper | Why |
|---|---|
| Name the phase at that lower level | A charging transient or a clock error would name a healthy pole, whose load would trip the bus after a single-pole clearing |
| Only the two local tests | A simultaneous fault beyond an unloaded line passes both |

**Tests.** `KnownRefusalTest.EitherStuckPoleOfATwoPhaseFaultTripsTheFailureStage` and `BreakerMonitorTest.PossiblyFaultedPoleFailsOnlyAloneAndWithOvercurrentFromTheFirstCycle`.
`SimultaneousExternalFaultInTheOnlyConductingPoleIsNoFailure` holds the healthy case.

**Cost.** None measured: 400 random single-pole clearings with an external fault in another phase gave no new trip. Of 400 random multi-phase faults with a stuck pole, the stage trips in 371, and did in 318.
In 21 of the other 29, one core refused the line itself. A phase with almost no current at the trip, or a weak infeed, is still refused.
