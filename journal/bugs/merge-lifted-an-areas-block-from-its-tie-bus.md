# A merge lifted an area's block from its tie bus and its new plant

**Found by:** an independent tester (a model).

**Symptom:** A blocked area was merged into its neighbor. The neighbor's breaker-failure stage of the tie line then opened the blocked bus, which it had not before. A substation that the same revision added to the blocked area was armed.

**Cause:** A substation withholds another area's trips by its present own area. The stage itself did not move, so it inherited nothing. An added zone inherited only through a breaker that it shared with a moved one.

**Fix:** `AreaInheritance` also lists the area that a zone's inner breakers leave, or enter for an abort, and the area that an added zone's substation leaves. An added substation leaves the area that all its neighbors leave.

**Cost:** Such a stage joins the rollout. If it inherits a block, it does not trip the far end either.

**Test:** `RolloutReachTest.MergeKeepsAnAreasBlockOnItsNeighborsFailureStageAndOnItsNewPlant`.
