# A tapped line's reclose onto a three-phase fault was refused

- **Found by:** an independent tester (a model), on real processes. 0.7.0 has it too.
- **Steps:** GRA-HAR-IRV of the ring example has three ends, and Irving is only a load. It recloses onto a bolted `abc` fault.
- **Symptom:** `refused alignment_unverified`, with nothing failed.
- **Cause:** Irving's bus is dead in the dead time, so no checkpoint has its voltage angle. The rule then allowed 16 ms between any two ends, and such a rotation turns two infeeds into a through current.
- **Fix:** The ends with a voltage angle are also fitted alone, within the rotation that their angles allow. The zone trips if their sum exceeds the other ends' currents, plus what all currents can have changed in 16 ms.
  The sum of the ends' steps is needed there, not the largest, because the tap's current is the sum of the others.
- **Cost:** None for other faults. This one trips once its phasors have settled: after 25 ms from phasors, and 41 to 45 ms from waveforms.
- **Tests:** `UnverifiedLineTest.AlignedEndsTripAFaultBesideATapWithoutAVoltage`, and `.NoOffsetOfATapWithoutAVoltageTripsForAFaultBehindIt` for offsets of up to 14 ms.
