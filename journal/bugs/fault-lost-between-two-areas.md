# A fault was lost while its zone changed areas

**Found by:** an independent tester (a model).

**Symptom:** After the former area's masters had their new files, and before the new area's did, a fault had no row and no gap under `complete: true`.

**Cause:** Each area was checked only for the zones of its own catalog at the time, and no catalog had these.

**Fix:** A zone that several areas have had needs a record from its first one on.

**Cost:** If such a zone is also out of service for a time, that time is a gap too.

**Test:** `CatalogTest.TheTimeBetweenTheTwoAreasOfAZoneIsAGap`.
