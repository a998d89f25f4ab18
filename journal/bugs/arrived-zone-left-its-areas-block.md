# A zone that had entered a blocked area left its block

**Found by:** an independent tester (a model).

**Symptom:** A tie line moved into a blocked area, and out again with `--skip-block-check`. It then tripped.

**Cause:** An order followed only the zones that its area owned when it was given.

**Fix:** It follows every zone that leaves the area later.

**Cost:** It also [covers a zone whose move never ran](reverted-move-blocked-another-area.md).

**Test:** `MovedZoneTest.OrderCoversAZoneThatEnteredAndLeftItsArea`.

**Later:** [committed-zone-moves.md](../committed-zone-moves.md) replaced the inference of a zone's history, and the tests that depended on it.
