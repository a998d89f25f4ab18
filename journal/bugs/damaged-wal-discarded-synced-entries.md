# One flipped bit in the WAL discarded all later entries

- **Found by:** an independent tester (a model).
- **Symptom:** About 40 of 50 rows vanished at a restart, with no message and no `corrupt-N/`.
- **Cause:** SQLite takes the first frame with a wrong checksum for a torn last write.
- **Fix:** The node checks the WAL before SQLite opens it. A frame was synced if a frame of a later transaction exists, or if the
  `-shm` file counts it, which SQLite updates only after the sync. The second rule also finds a truncated or missing WAL. A marker
  file of our own would have cost a second sync for each commit.
- **Cost:** One read of the WAL at each opening. If a power loss also takes the latest `-shm`, damage to the last commit or a
  truncation still reads as a torn write. The coverage entries of the lost entries are lost with them, so that time is a gap.
- **Tests:** `FlippedBitInTheWalLosesNoEntryOfAnySizeAndKeepsTheFiles`, `TornLastWriteIsNotDamage`, and the 1,000 seeds of
  `RandomLogDamage`.
