# A resistive through fault made a loaded disconnector unproven

- **Found by:** an independent tester (a model), by reading the code. A unit test confirms it.
- **Symptom:** A fault passes 6 pu through a bay, and lowers the voltage by under 10%. The line's 0.5 pu of load then lies within the CTs' tolerance, so its disconnector counted as idle for 0.6 s. A fault of the line in that time needed further proof, and could be refused.
- **Cause:** Only a voltage dip extended the time after which a balanced end is idle.
- **Fix:** So does a sum that has kept 80% of its last proven value. An opening leaves only the CTs' errors.
- **Cost:** If a disconnector opens while those errors are as large as its load, it counts as closed for up to 0.6 s, as in a voltage dip.
- **Test:** `EndMonitorTest.ThroughFaultAtANormalVoltageLeavesALoadedDisconnectorProven`.
