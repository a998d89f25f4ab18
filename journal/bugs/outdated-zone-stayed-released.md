# A zone of outdated files stayed released after its rollout

**Found by:** an independent tester (a model). It came with [the release of outdated zones](merge-after-two-revisions-lost-a-block.md), and was never released.

**Steps:** Plan a conversion and then a split, without a deployment. Run `rollout begin`, deploy `DIR/running/nodes`, and abort. Plan and deploy the original grid.

**Symptom:** Two lines read `rollout_awaits_files` and tripped nothing, with no rollout pending.

**Cause:** `abort` adopted only the outdated ids that the masters still ran, and the planner did not know that a returning id might be released. A commit left the same releases behind.

**Fix:** `begin` saves each such release among the state's orders before it signs it, so the file keeps its format. `abort` adopts those, and a master accepts an `adopt` of a zone that it does not run. For a commit, the planner gives a returning zone a new ownership id if one of its successors has moved.

**Cost:** The return of such a zone needs a rollout.

**Tests:** `StationOrderTest.AbortAdoptsTheOutdatedZonesThatNoMasterRunsAnyLonger`, `OutdatedZoneThatACommittedRolloutReleasedIsArmedOnItsReturn`, and `spec.rollout_outdated`, whose control `SKIP_SAVED_RELEASE` is the former abort.
