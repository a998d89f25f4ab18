# A node that restarted during a backup saved nothing

**Found by** an independent tester (a model). While `sqlite3` held a snapshot of a log, its restarted node raised `disk_stalled`, and saved no decision until the backup ended.

**Cause.** Each opening [restarts the WAL](failed-sync-lost-later-commits.md), because a failed sync may have left frames only in the kernel's cache. A reader prevents that restart.

| Option | Result |
|---|---|
| Skip the restart if a reader blocks it | Rejected: it brings back the loss of all later commits |
| Skip it after a clean stop | Rejected: it needs a marker, and a crash during a backup would still stall |
| Write the WAL's frames again in place, and sync them | Chosen. The cache and the disk then agree, which is all that the restart was for |

The checkpoint no longer waits. If a reader blocks it, the node holds the write lock, rewrites the frames, and verifies their checksums, since the kernel may have dropped a page meanwhile.

**Cost.** One more write of the WAL, only at an opening beside a reader.

**Test.** `LogBackup.NodeThatRestartsDuringABackupWritesItsWalAgainAndSaves`. No test combines a real writeback error with a reader.
