# A-C-B rotation tripped a star-delta transformer

**Found by:** an independent tester (a model).

**Symptom:** With `phase_rotation = "acb"` and its nameplate's YNd11, a healthy transformer tripped on load.

**Cause:** Exchanging B and C mirrors the vector group, so the planned angle is 60 degrees off.

**Fix:** A terminal's configuration has the optional `clock_number`, and `apply_phase_rotation` negates that part of its angle. A phase shifter's
angle is the power flow's, and stays. A file without the key relies on the [tracking of taps](phase-shifter-tripped-off-its-angle.md).

**Cost:** A new configuration key, which 0.5.0 rejects.

**Tests:** `VectorGroupTest` and `PlantConditionTest.MirroredVectorGroupTripsNothingBeforeItsFault`.
