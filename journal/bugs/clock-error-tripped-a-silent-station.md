# A clock error of 2 ms tripped a silent, healthy station

**Found by** an independent tester (a model), on real processes. Release 0.7.0 has it too.

**Symptom.** A station's process was down, one far end's clock was 2.0 to 2.2 ms off, and an external fault outlasted the delay. The dead-station stage tripped all far ends.

**Cause.** The stage summed the far ends' phasors with no check of their alignment. A through current with one end rotated by 35 to 45 degrees exceeds the slope and lies in the sector.

**Fix.** A trip also needs the inflow with each end's change taken against that end's own earlier voltage. A clock error rotates both alike, so that sum has only the
error of the load angle, and the first sum only that of the clocks. An end without a voltage counts against the inflow with its whole change.

Bounding the rotation from the difference of the voltages' angles was rejected: it cannot tell a load angle from a clock error, so it would refuse loaded stations.

**Test.** `DeadStationRule.NoClockErrorOfAFarEndTurnsAThroughFaultIntoATrip`, for every whole degree.

**Cost.** None seen, with the correction for slip: in 10 runs of `dead_station` from seed 480000, 95 of 100 stages were on time against 98 with release 0.7.0, and a build without these two changes refused the same three. Those have a saturating CT, and
were lost with an earlier change. The rule of lines, buses and transformers is unchanged, so its sweeps were not repeated.
