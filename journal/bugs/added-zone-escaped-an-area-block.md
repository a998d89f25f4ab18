# A zone that a merge added tripped a blocked area's breakers

**Found by:** an independent tester (a model).

**Symptom:** A blocked area was merged into another. A substation whose lines two areas had owned gained a dead-station zone, which was armed after the commit.

**Cause:** Only zones that already had an owner were moved, so the area's block was not copied to it.

**Fix:** An added zone joins the rollout if a bus or branch with one of its breakers changes area, or if it has a predecessor in another area. It inherits the orders of all those areas.

**Cost:** Such a zone trips only after the commit.

**Test:** `StationOrderTest.ZoneThatAMergeAddsInheritsTheBlockOfItsFormerArea`.
