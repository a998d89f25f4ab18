# The map did not mark a blocked line while its rename was pending

**Found by** an independent tester (a model), on real processes.

**Symptom.** Between `wabp plan --rename` and the rollout, the live map drew a blocked line as an ordinary one. The tables listed the block.

**Cause.** The map matches a zone by id and name, because an id of another plan means another zone.

**Fix.** An area's summary and the map name their `plan_id`. If these are equal, the id suffices.

**Cost.** One more key in each area of `wabp status --json`.

**Test.** `ScriptedPage.MapMarksARenamedBlockedZoneOnlyOfItsOwnPlan`.
