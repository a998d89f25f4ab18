# A salvaged log could vouch for lost entries

- **Found by:** the developers, by reading the code.
- **Symptom:** A time could read complete although the damage had destroyed one of its reports.
- **Cause:** A salvage drops the stored coverage entries, but those still in the queue were written into the new log.
- **Fix:** The decision thread publishes how many entries it had appended when it saw the loss, and the log thread discards the
  coverage entries before that point. A reopened log that lacks the last synced position counts as damaged too.
- **Cost:** None.
- **Tests:** `CoverageQueuedBeforeDamageIsFoundIsDiscarded`.
