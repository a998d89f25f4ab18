# A resistive end fault tripped a loaded line 69 ms later

- **Found by:** an independent tester (a model), on real processes. 0.7.0 trips every such line.
- **Symptom:** A fault of 250 ohm between a long-open middle breaker and its CT tripped the healthy line at about 1 in 16 inception times.
- **Cause:** A checkpoint 1 to 3 ms after the inception held more than the pickup, so it was not idle. The line's load restrained it, so it was healthy. Once it was the oldest, the veto ended and the window was still open.
- **Fix:** A checkpoint proves a breaker closed only if the zone's other CTs measure over half of that current too. That also covers a fault that grows slowly.
- **Test:** `PositionFault.ResistiveEndFaultJustBeforeACheckpointSparesALoadedLine`.
