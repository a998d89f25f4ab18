# Some damage to a log was never salvaged

- **Found by:** an independent tester (a model).
- **Symptom:** After a sector of 0xFF a master saved nothing again. After a flipped bit in an interior page its history stayed
  unreadable, with no alarm.
- **Cause:** Only listed SQLite errors counted as damage, and a damaged size gives `SQLITE_NOMEM`. The verification read the
  records in order, which uses no key of an interior page.
- **Fix:** Every error counts as damage unless it is a known error of the environment. The verification includes SQLite's
  integrity check, on a thread of its own because it cannot be divided, and the `decision_count` column. It repeats periodically,
  and when one of the master's own queries meets damage. Reopenings are at least 100 ms apart.
- **Cost:** A short-lived thread for each verification. A real lack of memory inside SQLite causes a needless salvage.
- **Tests:** `FlippedKeyInTheRootPageIsSalvaged`, `AnyErasedSectorLosesOnlyItsEntries`, `RandomLogDamage`,
  `DamageToTheLogOfARunningMasterIsFoundAndRefilled`.
