# An open CT behind a late position tripped its line

- **Found by:** a developer (a model), in a replay of random transient cases.
- **Symptom:** A one-core CT opened in a dead time. Its breaker reclosed onto a bus fault, and the line tripped before the position changed, 24 ms later.
- **Cause:** The CT of an end that read open was never suspect.
- **Fix:** It is suspect for the first 30 ms of another end's disturbance.
- **Test:** `OneCoreLineTest.OpenCtThatClosesOntoABusFaultBeforeItsPositionChangesTripsNothing`. The first case is now refused.
- **Cost:** A branch with an open one-core end trips 30 ms after its pickup at the earliest.

**What no rule can tell.** If the position stays open while a pole conducts, and that pole's only core reads 0, a bus fault still trips the line.
Two instruments have then failed. The currents are those of a line fault at an open breaker, and the voltages those of a simultaneous
bus fault. A position that is over 30 ms late counts as failed. The 30 ms are also shortened if the other end had already picked up.
No expected failure states this case: its readings are those of the line fault that the test above requires to trip.
