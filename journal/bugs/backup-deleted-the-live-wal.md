# A backup deleted the live write-ahead log

- **Found by:** an independent tester (a model).
- **Symptom:** After a full disk and the documented backup, both masters lost 13 saved decisions and an accepted order at a crash.
- **Cause:** A query that met the log thread's reopening read the database without locks, inside the daemon. Closing that
  descriptor released every POSIX lock of the process on the file. `sqlite3` then took itself for the last connection and deleted
  the WAL, to which the master went on syncing.
- **Fix:** `LogFileAccess` excludes the readers of a process while its writer opens, closes or moves the files, and allows no read
  outside SQLite's locking while the writer has them open. Forbidding only the lock-free VFS would have left a second race, in
  which a reader pairs a moved database with the new `-shm` file. Independently, the writer compares the files' inodes after each
  commit and before it sends anything. If one changed, it copies the whole log back from its open connection. A reader without
  locks, in another process, repeats its read if the files changed meanwhile.
- **Cost:** Three `stat` calls for each step of the log thread. A query waits while the log is being opened.
- **Tests:** `QueryDuringTheOpeningKeepsTheDatabaseLock` holds SQLite at the creation of the `-shm` file while it queries.
  `UnlinkedFiles.*` and `TruncationOfTheLiveWalCountsAsALossAndIsRefilled` change the open files. They replace the tester's
  script, which waits for the state `protected` and is invalid wherever its area of one-core CTs reads `degraded`.
