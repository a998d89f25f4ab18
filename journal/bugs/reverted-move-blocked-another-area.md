# After a reverted move, an area's block stopped another area's zone

**Found by:** an independent tester (a model).

**Symptom:** A tie line's move was planned and planned back. A block of the area that never ran the line inhibited it after the rollout.

**Cause:** An order covered every zone that left its area later, even one that had yet to enter it.

**Fix:** None. Covering only the zones of the order's own revision [armed a blocked zone](arrived-zone-left-its-areas-block.md), and was undone.
The files are equal whether or not the first move ran, so the zone stays blocked, and the status shows it. So are the orders: the block has the revision from before both moves.

Two sources of evidence were considered, and each could arm a zone that ran under the block. The planner could ask the masters whether they run the first move, but a copy of
those files can be rolled out afterwards, or have been rolled back. The blocked area could log that it ran the zone, but a lost disk then reads as a move that never ran.

**Closed** by [committed-zone-moves.md](../committed-zone-moves.md): a reverted move is never committed, and an area's order is copied only to the zones that leave it.

**Test:** `MovedZoneTest.AbortArmsTheZoneAndTakesNoOrderOfTheOtherArea`, `ZoneOwner.MoveKeepsTheRunningFilesAndItsIdUntilItIsReverted`.
