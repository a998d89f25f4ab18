# Lost or unmerged logs read as a new area

- **Found by:** an independent tester (a model).
- **Symptom:** After both masters had lost their disks, a fault had neither a row nor a gap, under `complete: true`.
- **Cause:** A substation's history began at its earliest surviving coverage entry, whatever the query asked for. The checker had
  the same rule, so it also passed a run without any coverage.
- **Fix:** Every uncovered tick of the checked range is a gap. With `--from`, the range starts there. Otherwise it starts when the
  last substation was first covered, and the answer states that; any earlier row, gap or epoch moves the start back. Substations
  now send their epoch entries to the masters, because those prove that a master ran before. Their coverage alone cannot: it looks
  the same if they merely started first. The checker counts gaps from the start of the run.
- **Cost:** A query from before an area's first start is incomplete. If every log of an area is lost, only `checked_from` shows
  it.
- **Tests:** `QueriedTimeOutsideTheRecordIsNeverComplete`, `EpochFromBeforeTheFirstLoggedMasterShowsThatLogsAreLost`,
  `MastersWithEmptyDisksLearnThatTheAreaRanBefore`, `RunWithoutCoverageEntriesIsAViolation`, the scenario
  `fault_lost_with_three_empty_disks`.
