# Time that was not searched read complete

- **Found by:** an independent tester (a model).
- **Symptom:** With a master's clock behind, a range that held a fault was empty and complete. With stopped masters, `explain` was
  complete although `checked_until` preceded its fault.
- **Cause:** The range was cut at the master's clock or at the last coverage entry, and the rest counted as free of gaps.
- **Fix:** `--until` always ends the range. Otherwise it encloses the explained fault or, with stopped masters, every row, and the
  commands use their own clock if it is later. An empty range is incomplete.
- **Cost:** A query whose `--until` lies in the last third of a second, or in the future, is incomplete.
- **Tests:** `QueriedTimeOutsideTheRecordIsNeverComplete`, `CheckedRangeEnclosesEveryRow`.
