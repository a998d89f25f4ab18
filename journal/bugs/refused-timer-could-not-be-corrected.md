# A timer that the upgrade refuses could not be corrected

**Found by:** an independent tester (a model). No release had this.

**Symptom:** With `clock_error_bound_ms = 2.5` in files of 0.7.0, writing the corrected plan exited with 2, and so did `wabp status` and `wabp block`. The upgrade steps also ran the check before they installed the program that makes it.

**Cause:** The commands validated the masters' existing files with the new limits.

**Fix:** A client accepts any `authority` timers, which it does not use. The daemons and the plan's check keep the limits. The upgrade installs the package first.

**Test:** `ZoneOwner.RevisionAcceptsExistingFilesWithATimerThatOnlyAnEarlierReleaseAllowed`.
