# After a reverted move, an area's block stopped another area's zone

**Found by:** an independent tester (a model).

**Symptom:** A tie line's move was planned and planned back. A block of the area that never ran the line inhibited it after the rollout.

**Cause:** An order covered every zone that left its area later, even one that had yet to enter it.

**Fix:** None. Covering only the zones of the order's own revision [armed a blocked zone](arrived-zone-left-its-areas-block.md), and was undone.
The files are equal whether or not the first move ran, so the zone stays blocked, and the status shows it.

**Test:** `MovedZoneTest.OrderCoversNoZoneThatItsAreaGotOnlyLater`, an expected failure.
