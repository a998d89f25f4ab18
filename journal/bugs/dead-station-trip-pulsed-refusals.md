# A dead-station trip was followed by refusal events without a row

- **Found by:** an independent tester (a model), on real processes. 0.7.0 has it too.
- **Symptom:** In the second after `tripped`, the control room received nine `fault_refused` pulses for the station's zones, and the text log had nine such lines. `wabp decisions` lists only the trip.
- **Cause:** `RefusalVerifier` counted a refusal as listed if any row included it. `FaultTracker` groups the windows of one zone, so it then made a row of its own.
- **Fix:** A refusal in the row of another zone is superseded.
- **Limit:** With a long dead-station delay, a refusal can be listed, and so reported, before the trip takes over its row.
- **Test:** `EventLog.RefusalInTheRowOfADeadStationsTripIsNoEvent`.
