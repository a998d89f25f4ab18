# A copy of the plan's directory missed a saved block

**Found by:** a review of the design (a model).

**Symptom:** A block that was saved in one copy of the directory, and that no answering master had, was absent when another copy armed the zone.

**Cause:** Nothing told the copies apart.

**Fix:** A copy saves no order, and arms nothing without `--skip-block-check`. See [rollouts-from-copied-directories.md](../rollouts-from-copied-directories.md), also for what remains.

**Cost:** Moving the directory to another file system, or `chown -R`, makes it a copy. After a damaged `rollout.state` has been removed, the step needs the option too.

**Test:** `RolloutTest.CopyFromAfterBeginSavesNoOrderAndArmsNothing`, `RolloutTest.RestoredStateFileArmsNothing` and `MovedZoneTest.CopyFromBeforeBeginArmsNothingWithoutSkipBlockCheck`.
