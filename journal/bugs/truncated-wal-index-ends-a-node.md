# Truncating log.sqlite-shm ends a running node

**Found by:** an independent tester (a model).

**Symptom:** After `truncate -s 0 log.sqlite-shm`, the daemon ends with SIGBUS. Its unit restarts it after 100 ms.

**Cause:** SQLite maps that file into memory.

**Fix:** None. A check of its size would race with each access. SQLite keeps the index in private memory only with an exclusive lock, which would lock out the documented backup.

**Test:** `TruncatedFile.EndsNoRunningNode`, expected to fail.
