# A saved order on an area was never applied

**Found by:** an independent tester (a model).

**Symptom:** `shadow on` for an area that a split creates was "saved for the rollout". The commit armed the area without it.

**Cause:** The procedure applied only the orders of the area that a zone leaves.

**Fix:** `commit` and `abort` first sign the block or shadow mode that was saved for the area in which they arm zones, unless its masters have it or a later reversal. It stays an order on the area, so that the area's reversal ends it. An unconfirmed reversal for an area is no longer reported as saved: signing it later could lift a block that the area's other zones got meanwhile.

**Cost:** None measured.

**Test:** `MovedZoneTest.SavedOrderOfTheNewAreaIsApplied` and `MovedZoneTest.AbortAppliesASavedOrderOfTheFormerArea`.
