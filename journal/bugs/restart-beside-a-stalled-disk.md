# A restart beside a stalled disk left the node down

- **Found by:** an independent tester (a model).
- **Symptom:** The new process exited with status 2, "another process uses this data directory".
- **Cause:** The old process had stopped protecting, but kept the directory locked while it waited for its last sync.
- **Fix:** An exiting process marks the directory with a second lock. A process that finds the marker protects, queues its
  entries, and opens the log when the lock is free. A timeout on the exit would have lost the queued entries. A query waits only 3
  s for a locked log.
- **Cost:** The new process raises `disk_failed` until the old one has exited.
- **Tests:** `SuccessorStartsWhileItsPredecessorWaitsForAStalledDisk`.
