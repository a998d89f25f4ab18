# One area's alarm showed in its neighbor

**Found by:** an independent tester (a model).

**Symptom:** Shadow mode in one area made its armed neighbor read `degraded` with `shadow_mode`.

**Cause:** A tie substation sent all its areas' alarms to each area.

**Fix:** Each heartbeat has the station's alarms and those of its own area.

**Test:** `AreaAlarms.ShadowModeDoesNotShowInTheNeighboringArea`.
