# An abort left the zones released

**Found by:** an independent tester (a model).

**Symptom:** With the running files copied over the planned ones, or with the directory from before the revision, `abort` exited with 0 and the zones tripped nothing.

**Cause:** The moved zones were the difference between two sets of files, which was empty, and no master was asked about released zones.

**Fix:** `abort` derives the planned zones from `plan.json` if that moves more of them, and so finishes with the saved blocks. If no zone moves, `commit` and `abort` ask every area, and exit with 1 while a zone awaits a rollout or an area is silent. `--skip-block-check` then arms the released zones where they are. Each step also reads back that the confirming master has armed the zones.

**Cost:** `abort` reads `plan.json`: with 1,206 substations and no master running, it ended after 2.1 s instead of 1.3 s, in one run on a busy host. Without a pending rollout, `commit` and `abort` need a master of every area.

**Test:** `RolloutTest.AbortArmsTheZonesAfterTheRunningFilesReplacedThePlannedOnes` and `RolloutTest.DirectoryFromBeforeTheRevisionArmsReleasedZonesOnlyWithSkipBlockCheck`.
