# A core that only a fault showed to be open was recorded, and had no alarm

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** With core 1 of an unloaded line open, wabp tripped from core 2, the COMTRADE record had 0 A for 2,524 A, and the area read protected afterwards.
- **Cause:** A core counted as failed only after a disagreement of 1 s, and the recorder took core 1 until then.
- **Fix:** In a disagreement the recorder takes the core that the monitor prefers. A core that reads nothing for 20 ms, beside ten times the pickup in the preferred one, is reported as failed until both agree under load. Protection still uses it, since an unloaded line cannot show its repair.
- **A reload** forgot that alarm. Its snapshot now names the suspected cores.
- **Open:** A plain restart forgets it, because only a log entry could keep it. Expected failure: the last assertion of the test.
- **Cost:** None measured.
- **Test:** `EventReport.CoreThatOnlyAFaultShowsToBeOpenIsNotRecordedAndKeepsItsAlarm`.
