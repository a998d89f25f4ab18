# The audit trail read complete with lost orders

- **Found by:** an independent tester (a model).
- **Symptom:** After both masters were restored from backups, `wabp audit` had 2 of 5 orders and `complete: true`.
- **Cause:** It asked only whether the logs were merged.
- **Fix:** Each coverage entry of a master also states since when that process has logged without a loss. Time outside those
  intervals is a gap of the audit trail. The substations' gaps could not serve, because a master covers a quiet substation for
  time before its own start.
- **Cost:** 10 bytes for each coverage entry. A time in which both masters were stopped is a gap too, because it cannot be told
  from a restore.
- **Tests:** `AuditTrailHasAGapWhereNoMasterLoggedEvenIfTheGridWasQuiet`.
