# An area without its masters' files vanished

**Found by:** an independent tester (a model).

**Symptom:** `status` and the page read "1 / 1 areas" for a plan of two.

**Cause:** The areas were those of the configurations found.

**Fix:** An area of plan.json that has none gets masters derived from the plan, and reads `unknown` unless they answer.

**Test:** `MissingArea.AnAreaWithoutItsMastersFilesIsStillListed`.
