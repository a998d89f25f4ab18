# A weak fault under a through fault's class error had no row

- **Found by:** the class `backup_duty`, seeds 910157 and 32010027.
- **Symptom:** A transformer's fault of 0.77 pu began while 10.4 pu passed through it, and ended with that current. It read healthy at every tick.
- **Cause:** The reporter of last resort allows 8.5% of the through current for the CTs' errors.
- **Fix:** The errors of linear CTs are a share of their current, so they cancel between two ticks. The reporter also compares the differential with each checkpoint's, and allows 8.5% of the currents' change.
  That needs two cores that agree, without distortion or a DC offset.
- **What remains:** A weak fault that begins with the through current, or before it, is still within the errors.
- **Tests:** `BackupDutyCampaign.{WeakFaultUnderTheClassErrorOfAThroughFaultHasARow, ShortWeakFaultDuringTwoOthersHasARow}`.
