# A rollout misses orders that no answering master has

**Open.** Found by reading, and each is now shown by an expected failure of `RolloutReachTest`.

| Case | Why it is open | Test |
|---|---|---|
| After two revisions without a deployment, a master with the oldest files is down during `begin`. It returns with zones that nothing has released | Only that master knows their ownership ids. `begin` could require both masters of every area, but one failed master would then stop each rollout | `BeginReleasesTheZonesOfAnOutdatedMasterThatIsDown` |
| A block is saved while no master answers, and the directory is then restored from a snapshot of the file system | The snapshot restores every trace of the block, including the times that tell a copy. A fix must stop saving orders that no master has stored | `CommitFromASnapshotKeepsABlockThatWasSavedSince` |
| A removed line's area is merged away, and a later line replaces it | A rollout copies only orders that bind a zone, and a master rejects others. The merge would have to pass on the orders of unmatched plant | `AddedLineTakesTheBlockOfARemovedOneWhoseAreaWasMergedAway` |
