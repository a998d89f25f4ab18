# The HTTP API denied the trip of a moved zone

**Found by:** an independent tester (a model).

**Symptom:** After a zone moved to another area, `/api/v1/explain` answered 404 for a listed trip.

**Cause:** Only the command line searched the other areas' logs.

**Fix:** Both use `search_fault()`.

**Test:** `CatalogTest.AFaultIsFoundInTheLogOfTheZonesFormerArea`.
