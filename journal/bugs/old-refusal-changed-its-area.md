# An old refusal changed its area and lost its zone

**Found by:** an independent tester (a model).

**Symptom:** After its line was removed and its substation got a tie line, a refused row read as zone `unknown` of the other area.

**Cause:** A removed zone's refusals go to every area of the substation, and the row took the catalog of the first log.

**Fix:** It takes a catalog that has the zone.

**Test:** `CatalogTest.ARefusalInTwoAreasLogsBelongsToTheOneThatHadItsZone`.
