# `--verify` rejected an unedited plan of 0.5.0

**Found by:** an independent tester (a model).

**Symptom:** After 0.5.0 had added a substation with a tie line, `wabp plan --verify` exited 1 and named a neighbor's `tie_substations`.

**Cause:** 0.5.0 listed a late substation for each neighbor in every common area. It is now listed only in the area that owns the branch between them.

**Fix:** The check also accepts a late neighbor there.

**Cost:** None: any other member is still a violation.

**Test:** `LateNeighbor.VerifyAcceptsTheFilesOfRelease050`, on files that 0.5.0 wrote.
