# Truncating log.sqlite-shm ended a running node

**Found by:** an independent tester (a model). It was first held to be unfixable, which a [review](../review-of-claimed-impossibilities.md) refuted.

**Symptom:** After `truncate -s 0 log.sqlite-shm`, the daemon ended with SIGBUS. Its unit restarted it after 100 ms.

**Cause:** SQLite maps that file into memory. A check of its size would race with each access, and SQLite keeps the index in private memory only with an exclusive lock, which would lock out the documented backup.

**Fix:** A handler of SIGBUS replaces the mapping by zeros, and the log is opened again. That alone could lose data, because a checkpoint that continues with an empty index skips frames. Every write of SQLite therefore fails until the mapping is gone, and every result until then is an error.

**Cost:** One system call for each opening of a database.

**Test:** `storage.TruncatedFile.EndsNoRunningNode`.
