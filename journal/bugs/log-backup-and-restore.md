# No restore procedure was documented

- **Found by:** an independent tester (a model).
- **Symptom:** Operators had a backup command but no way to use its result. A copy over `log.sqlite` beside the WAL of a crashed
  node mixes two databases. `.backup` also starts again at each commit.
- **Cause:** The documentation ended at the backup.
- **Fix:** docs/internals/log.md has both procedures. The backup is `VACUUM INTO` on a read-only connection, which reads one snapshot. The
  restore moves all three files away first.
- **Cost:** The tests need the `sqlite3` program.
- **Tests:** `DocumentedBackupOfABusyLogRestoresAfterACrash` runs the commands from the document.
