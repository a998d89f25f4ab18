# A stale tap factor tripped a phase shifter

**Found by** an independent tester (a model). A phase shifter was moved by 30 degrees while one of its buses was dead, and then closed onto an
external fault. It also tripped at a load step after a start with a failed VT.

**Cause.** `TapTracker` learns nothing without both voltages, yet reported its last or initial factor as exact.

**Fix.** The factor is unverified at the start, and after 100 ms with neither usable voltages nor a through current. The error bound then
covers a shift of 60 degrees, until the voltages are usable or the two currents agree within 20%.

**Cost.** While the factor is unverified, an internal fault that both sides feed may be refused. With a failed VT, a tap that moves
under an uninterrupted load is [bounded](tap-error-tripped-sound-phase.md), not followed. With a stale factor and a VT that stays at 0, the test's internal fault does not trip.

**Test.** `PlantConditionTest.PhaseShifterThatMovedUnobservedTripsOnlyForAFault`.
