# A restarted tie substation waited for other areas

**Found by:** an independent tester (a model).

**Symptom:** It distrusted its right clock, and refused its own faults, while it was cut off from the masters of two other areas.

**Cause:** It needed reports from half of all its areas' masters.

**Fix:** One master suffices, as for any other substation: a master reports only while its own area confirms its clock.

**Test:** `ClockMonitorTest.OneMasterDecidesForASubstationOfThreeAreas`.
