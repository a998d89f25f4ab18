# A repeated `--first-port` moved the masters

**Found by:** an independent tester (a model).

**Symptom:** A new substation took the primary's port, and the printed rollout left the area without a holder.

**Cause:** The option numbered all nodes anew.

**Fix:** It moves the nodes only if none has that port. A revision lists each changed address.

**Test:** `DeployablePlan.ARepeatedFirstPortMovesNoNode`.
