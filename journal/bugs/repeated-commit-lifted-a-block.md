# A repeated commit lifted a block

**Found by:** an independent tester (a model).

**Symptom:** After a finished rollout, `commit` from a backup of the plan signed an `unblock` that nobody had given. Reading found two more: it restored a lifted block, and `abort` from the backup dropped a block.

**Cause:** The first commit's copy replaces the operator's order. The procedure ignored such copies, and reversed whatever was in force and not in its state.

**Fix:** See [rollouts-from-copied-directories.md](../rollouts-from-copied-directories.md).

**Cost:** A commit that finds its zones adopted takes one more confirmation round, and adds a `release` without effect to the audit.

**Test:** `MovedZoneTest.CommitFromAnEarlierCopy*`, `MovedZoneTest.AbortFromAnEarlierCopy*` and `spec.rollout_copy`.
