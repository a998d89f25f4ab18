# `--verify` skipped the node files of a 0.4.0 plan

**Found by:** an independent tester (a model).

**Symptom:** It exited 0 with a damaged key, and warned that the plan had been edited.

**Cause:** The checksum was compared with the plan as the present release formats it.

**Fix:** It is also compared with the plan's members as they are stored.

**Test:** `ReleasedPlan.VerifyChecksItsNodeFiles`.
