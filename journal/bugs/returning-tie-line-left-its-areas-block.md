# A tie line that returned to service left its area's block

**Found by:** an independent tester (a model), on real processes.

**Symptom:** A blocked area's tie line was planned out of service and back. It came back in the other area and tripped, without a warning.

**Cause:** The plan kept a removed zone's id but not its owner, so its return was no move.

**Fix:** `ids.removed_zones` keeps the last owner. A returning tie line prefers it, and a zone that returns to another area is checked and recorded like any move.
Release 0.5.0 recorded no owner, so plant that it removed still returns like new plant.

**Cost:** One entry in plan.json for each removed zone: three for a line.

**Test:** `ZoneOwner.TieLineReturnsToItsLastOwner` and `ReturnToAnotherAreaIsRecordedAsAMove`.

**Later:** [committed-zone-moves.md](../committed-zone-moves.md) replaced the inference of a zone's history, and the tests that depended on it.
