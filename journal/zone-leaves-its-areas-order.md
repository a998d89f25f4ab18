# A zone leaves its area's block or shadow mode

**Found by:** an independent tester (a model).

**Symptom:** A tie line's move to another area is planned in a copy of the plan. `wabp shadow on` or an area's block, given with the running files, exits 0.
After the rollout the line trips.

**Cause:** Neither those files nor the running nodes know of the revision, and only orders on zones and breakers follow their plant.

**Fix:** None yet. A substation would have to learn the zone's former area from its logged catalogs.

**Test:** `OrderDistributionTest.AreaBlockThroughOutdatedFilesCoversAZoneThatLeavesTheArea`, an expected failure.
