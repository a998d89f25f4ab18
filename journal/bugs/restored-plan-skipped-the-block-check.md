# A revision of a restored plan.json skipped the block check

**Found by:** an independent tester (a model).

**Symptom:** In a directory with only plan.json, a blocked line was renamed without `--rename`. The planner exited 0, and the line tripped after the rollout.

**Cause:** The check ran only if a master's configuration was in the directory.

**Fix:** Every revision is checked, so this one needs `--skip-block-check`. The planner says that all keys and site settings are new.

**Cost:** None beyond that option: the check derives the masters from plan.json.

**Test:** `OrderDistributionTest.RevisionWithoutNodeFilesNeedsSkipBlockCheckAndRecordsItsMoves`.
