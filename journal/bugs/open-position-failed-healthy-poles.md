# A position that wrongly read open made load a breaker failure

**Found by:** an independent tester (a model), on the daemons over Sampled Values.

**Symptom:** A closed breaker's position had read open since the start. After single-pole clearing, the load of its healthy poles tripped the bus.

**Cause:** The load was tracked only behind a closed position. It stayed 0, so any current counted as a fault's.

**Fix:** An undisturbed current over the detector is tracked as load, whatever the position.

**Cost:** A standing induced current behind an open breaker counts as load too, and raises the level from which a pole that the trip did not name counts as faulted.

**Test:** `WrongOpenPosition.LoadOfTheHealthyPolesIsNoBreakerFailure`.
