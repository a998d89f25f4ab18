# An unblock was confirmed while the zone's new area kept its block

**Found by:** a reviewer (a model), by reading.

**Symptom:** After a tie line had moved, `wabp unblock` with the directory of a former master exited 0. The line stayed blocked by an order to its new area.

**Cause:** Lifting any block counted as success, even if no area that got the order had the target.

**Fix:** The command then asks every area, gives the order to the one that runs the target, and otherwise names each area that it could not ask and exits 1.

**Cost:** The unblock of removed plant exits 1 while any area does not answer.

**Test:** `OrderDistributionTest.UnblockThroughTheFormerOwnersDirectoryNamesTheAreaThatItMissed`.

**Later:** [committed-zone-moves.md](../committed-zone-moves.md) replaced the inference of a zone's history, and the tests that depended on it.
