# A substation accepted another substation's backup

**Found by:** a developer (a model), from reading.

**Symptom:** A substation started on another's log, and passed that one's entries on as its own history.

**Cause:** The check knew only the kind of node.

**Fix:** It compares the substation that the catalogs' terminals belong to.

**Test:** `CatalogTest.TheLogOfAnotherSubstationIsRefused`.
