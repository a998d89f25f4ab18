# A salvage missed entries of over 4,000 bytes

- **Found by:** the developers, who had stated it as a limit.
- **Symptom:** The intact decisions of the largest buses were lost with any damage to their log.
- **Cause:** SQLite splits such a row across pages, and the salvage searched for contiguous bytes.
- **Fix:** The scanner follows the chain of overflow pages through every version of them in the database and the WAL, and accepts
  the combination with the entry's hash. An unreadable block now costs 4 KiB of the scan instead of 256 KiB.
- **Cost:** None that was measured.
- **Tests:** `FlippedBitInTheWalLosesNoEntryOfAnySizeAndKeepsTheFiles`, `RandomLogDamage`.
