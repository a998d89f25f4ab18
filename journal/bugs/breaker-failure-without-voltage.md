# A lost voltage stream hid a breaker failure

- **Found by:** an independent tester (a model), on real processes with Sampled Values.
- **Symptom:** A breaker stuck while its bus's voltage stream was down, and its stage was neither decided nor refused.
- **Cause:** An invalid reading of a bus section skipped its breakers' monitors, although the stage needs only a terminal's own current.
- **Fix:** The timer runs on, and the record of bad quality reports the failure, so that the master refuses the stage.
- **Cost:** None.
- **Tests:** `DecisionEngineTest.RefusesABreakerFailureWhileTheVoltageIsInvalid`.
