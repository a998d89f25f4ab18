# The HTTP API read complete after a merge of areas

**Found by:** an independent tester (a model).

**Symptom:** After two areas were merged, `/api/v1/decisions` and the live page omitted the retired area's trips under `complete: true`. `wabp explain` denied them.

**Cause:** Each command had to ask for the retired area's gap itself, and only `decisions` and `audit` did.

**Fix:** The sources carry the fact, so every query has the gap.

**Test:** `CatalogTest.ASubstationHasGapsOnlyWhileItHadZones` and `PlanRevision.AnotherAreaCountKeepsIdsAndSettings`.
