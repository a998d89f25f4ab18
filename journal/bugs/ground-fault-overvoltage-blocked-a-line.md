# A ground fault's overvoltage blocked its line

**Found by:** an independent tester (a model).

**Symptom:** With the sound phases at 1.4 to 1.5 pu, a bolted fault was refused.

**Cause:** The bound for arresters took each of their crests for a surge, for as long as the fault lasted.

**Fix:** A phasor over 1.35 pu is no surge. Such a fault still waits up to two cycles, until the phasor has risen and the bound has expired.

**Test:** `ImpulseTest.GroundFaultThatRaisesTheSoundPhasesTrips`.

**Later.** The delay stayed, because a record has one error bound for all phases. It ended when the [persistence interlock](../persistence-interlock.md) replaced the bound: `RestrainedFaultTest.GroundFaultThatRaisesTheSoundPhasesTripsWithinACycle` passes.
