# `--verify` can reject an unedited plan of 0.5.0

**Found by:** an independent tester (a model).

**Symptom:** After 0.5.0 had added a substation with a tie line, `wabp plan --verify` exits 1 and names a neighbor's `tie_substations`.

**Cause:** 0.5.0 listed a late substation for each neighbor in every common area. It is now listed only in the area that owns the branch between them.

**Fix:** None: the report is true, since the file differs from what the planner writes, and the old file still runs. The changelog gives the upgrade step.

**Test:** None.
