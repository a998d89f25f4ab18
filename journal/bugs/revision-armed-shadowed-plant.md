# A revision armed plant in shadow mode

**Found by:** an independent tester (a model).

**Symptom:** Plant that moved out of an area with `starts_in_shadow_mode` was armed. A split put commissioned plant into shadow mode.

**Cause:** The check read only logged orders.

**Fix:** It compares both areas' effective mode: the latest shadow order, or else the setting.

**Test:** `ReleasedPlan.PlantNeitherEntersNorLeavesShadowModeByAMove`.
