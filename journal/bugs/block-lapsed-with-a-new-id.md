# A block between the plan and its deployment lapsed

**Found by:** an independent tester (a model).

**Symptom:** A revision added a breaker to a node. A neighboring breaker was blocked before the deployment, with status 0, and tripped after it.

**Cause:** The breaker got a new id, and only the planner looked for blocks.

**Fix:** The node files list the former ids, and their orders bind; see [blocks-follow-plant.md](../blocks-follow-plant.md). The planner no longer refuses blocked plant that keeps its name under a new id.

**Cost:** A few bytes in the files of the changed zones.

**Tests:** `StationOrderTest.BlockBetweenThePlanAndItsDeploymentFollowsTheBreaker`, `StationOrderTest.RolloutTakesABlockToABreakerWithANewId`, `StationOrderTest.BlockOfABreakerWithANewIdOutlastsAnAbort`, `SuccessorOrderTest.*` and `Lineage.*`.
