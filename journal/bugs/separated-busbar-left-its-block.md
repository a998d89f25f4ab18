# Separating a blocked double busbar armed one busbar

**Found by:** an independent tester (a model).

**Symptom:** The zone "A + B" was blocked, and a revision made two zones of it. A fault on B then tripped.

**Cause:** The zone's id stayed with A, and the planner checked only that the id remained. Shadow mode, a join and a line's node that becomes a busbar had the same fault.

**Fix:** Each successor inherits the orders of its predecessors; see [blocks-follow-plant.md](../blocks-follow-plant.md).

**Cost:** `unblock` of a zone or breaker makes one more query to each master.

**Tests:** `StationOrderTest.SeparatedBusbarsInheritTheOrdersAndAreLiftedOneByOne`, `StationOrderTest.JoinedBusbarsKeepTheBlockOfEither`, `SuccessorOrderTest.*`, `Lineage.*` and `spec.succession`.
