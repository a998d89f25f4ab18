# The plan's map showed area indices

**Found by:** an independent tester (a model).

**Symptom:** After an area was removed, the map named areas by their position in the list.

**Cause:** The page passed the index to the map.

**Fix:** It passes the permanent id.

**Test:** `PlanCommand.TheReportsMapShowsPermanentAreaIds`.
