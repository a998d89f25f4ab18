# After a reverted move, an area's block stopped another area's zone

**Found by:** an independent tester (a model).

**Symptom:** A tie line's move was planned and planned back. A block of the area that never ran the line inhibited it after the rollout.

**Cause:** An order covered every zone that left its area later, even one that had yet to enter it.

**Fix:** It covers only the zones that its area owned under the order's revision.

**Cost:** None: only the comparison changed.

**Test:** `MovedZoneTest.OrderCoversNoZoneThatItsAreaGotOnlyLater`.
