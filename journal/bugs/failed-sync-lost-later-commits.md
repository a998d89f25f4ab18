# A failed sync lost all later commits at a power loss

- **Found by:** an independent tester (a model).
- **Symptom:** After a write error and a restart, 5 decisions read `saved`, and none survived a remount.
- **Cause:** Linux marks pages clean after a failed writeback. The next process recovered the WAL from that cache and appended to
  it, so the checksum chain on the disk ended at a hole.
- **Fix:** Each opening checkpoints the WAL and restarts it before the first commit. If that fails, the disk counts as failed.
- **Cost:** An opening waited for readers in other processes, such as a backup, [until it rewrote the WAL instead](restart-during-a-backup-saved-nothing.md).
- **Tests:** `ReopenedLogDoesNotDependOnItsRecoveredFrames`, `NothingIsSavedWhileSyncsFail`.
