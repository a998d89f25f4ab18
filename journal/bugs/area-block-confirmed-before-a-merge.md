# An area's block was confirmed before the rollout of a merge

**Found by:** an independent tester (a model).

**Symptom:** With the revised files it exited 0, and the other area kept tripping its zones.

**Cause:** That area's masters were no longer in the files, so nobody asked them.

**Fix:** The command also exits 1 if the files move a zone into the area that its masters do not run yet.

**Cost:** None: it uses answers that it already has.

**Test:** `OrderDistributionTest.AreaOrderIsNotConfirmedBeforeTheRolloutOfAMerge`.

**Later:** [committed-zone-moves.md](../committed-zone-moves.md) replaced the inference of a zone's history, and the tests that depended on it.
