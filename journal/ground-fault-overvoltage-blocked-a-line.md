# A ground fault's overvoltage blocked its line

**Found by:** an independent tester (a model).

**Symptom:** With the sound phases at 1.4 to 1.5 pu, a bolted fault was refused.

**Cause:** The bound for arresters took each of their crests for a surge, for as long as the fault lasted.

**Fix:** A phasor over 1.35 pu is no surge. Such a fault still waits up to two cycles, until the phasor has risen and the bound has expired.

**Test:** `ImpulseTest.GroundFaultThatRaisesTheSoundPhasesTrips`.

**Still open:** The delay, because a record has one error bound for all phases. `RestrainedFaultTest.GroundFaultThatRaisesTheSoundPhasesTripsWithinACycle` is expected to fail.
