# The dead-station stage omits a far end whose current is under its CTs' errors

**Open.** 0.7.0 trips that end, and also one that is isolated.

- **Found by:** the class `dead_station`, in 1 of 300 faults (seed 33030013, `--substations 5 8`).
- **Symptom:** A far end with two breakers and a closed line disconnector is left out of the stage. Once the other ends have opened it feeds the fault with 0.85 pu, until other relays clear it.
- **Cause:** Its bay passes 1.9 pu, and the line takes 0.19 pu of that before and during the fault. The CTs' errors allow 0.29 pu, so only the position says that the line is connected.
- **Not done:** Trusting that position trips an [isolated bay](dead-station-stage-tripped-an-isolated-bay.md) behind one wrong input. An error ratio of 5% instead of 10% passes this seed, but only narrows the band. Refusing leaves all far ends closed.
  A fix needs a second window for the omitted end once it conducts.
- **Test** (expected failure): `KnownViolations.DeadStationStageTripsAFarEndWhoseCurrentIsUnderItsCtErrors`.
