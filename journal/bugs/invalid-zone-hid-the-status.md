# An invalid zone in the files hid the status of running masters

**Found by:** a developer (a model), who reran an independent tester's case of a hand-edited zone.

**Symptom:** `wabp status` exited with status 2 and showed no area, while the masters ran.

**Cause:** The command had begun to read the zones, to list those that await their rollout.

**Fix:** It prints the error, and queries the masters without the files' zones.

**Cost:** Until the file is corrected, no zone is listed as `not_rolled_out`.

**Test:** `InvalidZone.StatusReportsItAndStillQueriesTheMasters`.
