# One invalid bay of a double busbar disabled the other bays' failure stages

- **Found by:** an independent tester (a model), on real processes. 0.7.0 refuses too, but shows the stages as unprotected.
- **Symptom:** A stuck breaker was refused as `bad_quality`, although its stage read protected.
- **Cause:** A bay without a valid core read 0, so no positions balanced the busbars.
- **Fix:** No busbar is faulted in such a stage, so the other bays' sum replaces that current. With two such bays, or such a coupler, the stages read `position_unproven`.
- **Cost:** None.
- **Test:** `BusbarMonitorTest.OtherBaysReplaceTheCurrentOfOneWithoutAValidCore`.
