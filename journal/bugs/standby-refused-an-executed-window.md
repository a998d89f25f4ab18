# A standby refused a window that had been executed

- **Found by:** `FalseRefusalRegression.ImpairedDisksRestartsAndBackupClearingCauseNoRefusal`, after other changes had shifted its random losses.
- **Symptom:** The standby logged `window_closed` for one of 300 faults that all tripped on time. The history merges such a refusal into the trip's row, but the decision was in one log only.
- **Cause:** The standby had lost 16 ticks of one end during a neighboring fault's undervoltage, so it could not rule out that the holder had commanded an earlier window. It never judged that window again,
  although the records named it as executed 12 ms later.
- **Fix:** A standby decides a branch's window once a terminal reports its execution, because no other window can have been commanded then. Refusals still forbid the decision.
- **Not for a holder:** its deadline would count from the earlier evidence.
- **Test:** `DecisionEngineTest.StandbyDecidesAnUnmaskedFaultOnceATerminalHasExecutedItsWindow`.
