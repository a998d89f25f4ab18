# A balanced fault of a loaded line is refused

**Found by** an independent tester (a model), on the real programs.

**Symptom.** A fault of 4.3 pu is refused. This is a regression: an earlier build of 0.6.0 trips it within 5 ms. 80 similar replays all tripped, up to 12 ms later than with that build.

**Steps.** Lines AB and BC at 220 kV, over Sampled Values. 60 Hz, 80 and 15 km, two linear cores, positions 5 ms late. Sources of 0.015 pu at A and 0.4 pu at C (1.006 pu, -13.3 degrees, X/R 10); loads of 1.5 pu at B (ungrounded) and at C.
A three-phase fault of AB at B through 0.2 pu starts at 93.8 ms, and both ends open at 190 ms. The same fault in one phase trips.

**Cause.** Inferred from a trace, not bisected: `ShuntSwitchingBound`, with the [limits for undeclared plant](undeclared-plant-tripped-its-zone.md), holds the strong end for about 13 ms. By then `bound_offset_loss` has raised the threshold to 4.87 pu.

**Open.** No fix has been tried.

**Test.** `KnownRefusalTest.BalancedResistiveFaultOfALoadedLineTrips` is expected to fail. Its replay has 50 Hz, uncoupled phases, almost no charging, a load of 3.5 pu at B and a fault resistance of 0.23 pu. With charging and equal loads of 1.5 to 3 pu, it trips after 14 to 30 ms; 2 of 56 such single-phase faults were refused as `contradictory_evidence`, for an unknown cause (loads of 1.5 pu; 0.2 pu at 402.5 ms, and 0.26 pu at 401 ms).
