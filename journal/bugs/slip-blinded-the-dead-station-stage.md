# An off-nominal frequency blinded the dead-station stage

**Found by** an independent tester (a model), on real processes. Release 0.7.0 has it too.

**Symptom.** At 49.8 Hz, a bolted fault of a dead station tripped nothing with a delay of 500 ms.

**Cause.** The rule compared each current with the voltage from before the fault, in phasors of the nominal frequency. The slip turned the current out of the sector.

**Fix.** The rule measures the slip from the undisturbed voltages in the reports, and removes it from every later sample, in integers. A frequency that changes during the fault is not followed.

**Test.** `DeadStationRule.FaultTripsAtAnOffNominalFrequencyAndAThroughFaultDoesNot`.
