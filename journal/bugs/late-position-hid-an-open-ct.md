# An open CT behind a late position tripped its line

- **Found by:** a developer (a model), in a replay of random transient cases.
- **Symptom:** A one-core CT opened in a dead time. Its breaker reclosed onto a bus fault, and the line tripped before the position changed, 24 ms later.
- **Cause:** The CT of an end that read open was never suspect.
- **Fix:** It is suspect for the first 30 ms of another end's disturbance.
- **Test:** `OneCoreLineTest.OpenCtThatClosesOntoABusFaultBeforeItsPositionChangesTripsNothing`. The first case is now refused.
- **Cost:** A branch with an open one-core end trips 30 ms after its pickup at the earliest.

The wait left a wrong position and [an earlier pickup](earlier-pickup-skips-position-wait.md) uncovered. [A test of the voltages](wrong-position-hid-an-open-ct.md) has replaced it.
