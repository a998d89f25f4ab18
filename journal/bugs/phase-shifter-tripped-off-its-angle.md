# A phase shifter tripped away from its planned angle

**Found by** an independent tester (a model): at 30 degrees from the plan, a load step tripped the healthy transformer.

**Cause.** The compensation used the one angle of the power-flow case. An error over 17 degrees exceeds the slope.

**Fix.** `TapTracker` derives the complex ratio from the two voltages and the series drop. It adopts that ratio when it halves a differential
current that exceeds the CTs' errors. A fault changes only the currents' ratio and a failed VT only the voltages', so neither is learned.
Without load the currents prove nothing; the voltages' ratio then raises the error bound in proportion to the through current.

A tap range in the settings was rejected: existing plans have none, and 30 degrees would need a slope over 50%. The impedance is fitted within
a factor of 2, because it varies with the tap and the planner may have guessed it.

**Limit.** Both terminals must be in one substation, and need an `impedance`.

**Cost.** None on the [transient cases](lightning-pulse-tripped-line.md).

**Tests.** `PlantConditionTest.PhaseShifterAwayFromItsPlannedAngleTripsOnlyForAFault` and `NeitherAFailedVtNorAWeakFaultIsTakenForATapChange`.
