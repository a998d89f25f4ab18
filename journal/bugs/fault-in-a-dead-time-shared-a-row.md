# A fault in a single-pole dead time shared the first fault's row

- **Found by:** the class `consecutive_faults`, seed 33020036.
- **Symptom:** With a trip delay, main protection cleared a second fault 94 ms after the first began. Only the first had a row.
- **Cause:** The line was sending idle frames again, so the second episode followed a gap. Its onset then came from the checkpoints, which still held the first fault.
- **Fix:** An onset is never earlier than the last tick at which open poles proved the zone free of faults.
- **Cost:** None.
- **Test:** `ConsecutiveFaultsCampaign.FaultThatBeginsBetweenIdleFramesOfADeadTimeHasItsOwnRow`.
