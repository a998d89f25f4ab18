# A restore hid a new substation's outage

**Found by:** an independent tester (a model).

**Symptom:** After both masters were restored from a backup older than a revision, the outage of a substation that it had added read `complete: true`.

**Cause:** The revision's first catalog entry was lost, so the older catalog seemed to last until the restore.

**Fix:** In the time without a master's record before a change of the catalog, the substations that it adds need coverage too.

**Cost:** If both masters are stopped for such a rollout, that time is a gap of the new substation.

**Test:** `CatalogTest.ASubstationThatMayHaveBeenAddedWhileTheLogsWereLostHasAGap`.
