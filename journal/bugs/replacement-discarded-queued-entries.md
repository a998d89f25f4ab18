# A replacement discarded the entries that waited for a full disk

- **Found by:** an independent tester (a model).
- **Symptom:** After `--replace` beside a full disk, the substation's breaker log lacked an executed command, with no alarm.
- **Cause:** The old process handed over at once, tried one last commit, and exited.
- **Fix:** It hands over only when all its entries are synced. A daemon that is stopped with unwritten entries logs their number.
- **Cost:** A replacement waits for the disk, while the old process protects. To change the settings before that, restart the
  node.
- **Tests:** `ReplacementWaitsUntilAFullDiskHasTakenTheQueuedEntries`.
