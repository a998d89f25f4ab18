# Repeating an area's block armed a zone that was leaving it

**Found by:** an independent tester (a model).

**Symptom:** The block was given again after the area's masters had their new files. The leaving tie line then tripped.

**Cause:** The second order did not cover the line, and replaced the first before the new area had adopted it.

**Fix:** A table keeps its own area's latest order of each revision, as it does for other areas. The latest of all holds for the area.
A substation marks an order that has been reversed in its offer, since the master may not list the reversal's operator.

**Cost:** Up to two more orders in a table for each revision that moves a zone.

**Test:** `MovedZoneTest.OrderThatIsRepeatedBeforeTheOwnerHasItsFilesStillCoversIt`.

**Later:** [committed-zone-moves.md](../committed-zone-moves.md) replaced the inference of a zone's history, and the tests that depended on it.
