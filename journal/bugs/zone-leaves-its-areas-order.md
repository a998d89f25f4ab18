# A zone left its area's block or shadow mode

**Found by:** an independent tester (a model).

**Symptom:** A tie line's move to another area was planned in a copy of the plan. `wabp shadow on` or an area's block, given with the running files, exited 0.
After the rollout the line tripped.

**Cause:** Neither those files nor the running nodes know of the revision, and only orders on zones and breakers followed their plant.

**Fix:** The planner numbers the revisions that move zones, and gives each zone its `former_areas`. An area's order is signed with the revision that its
masters run. So the order and the files alone say which zones it covers, and it passes to the new area like a zone's block.

Reading the former area from a substation's logged catalogs was rejected: it is lost with the disk, and misses an order that is given in the middle of the rollout.
Blocking every moved zone until an operator arms it would leave each rollout unprotected.

**Cost:** 4 bytes for an area's order after a move. A move that release 0.5.0 planned has no record, so finish its rollout before the upgrade.

**Test:** `MovedZoneTest.*`, `OrderDistributionTest.AreaBlockThroughOutdatedFilesCoversAZoneThatLeavesTheArea` and `ShadowModeCoversAMovedZoneOnlyIfItPrecedesTheRollout`.

**Later:** [committed-zone-moves.md](../committed-zone-moves.md) replaced the inference of a zone's history, and the tests that depended on it.
