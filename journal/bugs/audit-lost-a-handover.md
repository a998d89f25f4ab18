# The audit lost a handover from a master with a full disk

**Found by:** an independent tester (a model).

**Symptom:** The operator moved authority away from a holder with a full disk and restarted it. `wabp audit` lacked the order under `complete: true`.

**Cause:** Only the holder was given a handover, and a log that cannot be written is not replicated.

**Fix:** If the former holder has not synced the entry when the handover is complete, the command gives the order to the new holder, which logs it.

**Test:** `OperatorOrderTest.NewHolderLogsTheHandoverFromItsPeer`.
