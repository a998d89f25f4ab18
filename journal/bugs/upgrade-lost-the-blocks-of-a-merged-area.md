# An upgrade lost the blocks of a merged area

**Found by:** an independent tester (a model).

**Symptom:** Release 0.6.0 had planned a merge, whose files were deployed only with the upgrade. `commit` armed the removed area's zones without their blocks, and exited with 0.

**Cause:** An area without masters in the directory counted as one that had never run, and so had no orders.

**Fix:** The commit reads that area's logs in `retired/`. If it finds none, it exits with 1 until the operator passes `--skip-block-check`; it then still signs every order that the other areas have.

**Cost:** A user whose merge 0.6.0 had deployed needs the option too, unless the logs are in `retired/`. Two ways to tell that case apart were rejected. A foreign order in the present area's log proves nothing, since 0.6.0 also passed on the blocks of shared breakers. A catalog of the merge shows that the masters ran it, but the substations carried the blocks.

**Test:** `RolloutTest.CommitNeedsTheOrdersOfAnAreaThatRelease060Removed`.
