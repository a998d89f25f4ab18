# `wabp explain` called a fault refused that the zone's former area had tripped

**Found by:** an independent tester (a model).

**Symptom:** During a rollout both areas ran a moved tie line. The former tripped it, and the new one refused it. `explain` read `refused` under `complete: true`, and the row named the wrong area's master.

**Cause:** The other areas were searched only if the zone's own had no row. A merged row took its names from the first log.

**Fix:** They are searched unless that area has the decision. A row takes its names from a log with the decision.

**Cost:** The explanation of a refusal queries every area.

**Test:** `CatalogTest.ATripByTheZonesFormerAreaOutranksTheRefusalOfItsNewOne`.
