# The block of a breaker's failure left one direction armed

**Found by:** an independent tester (a model).

**Symptom:** After `wabp block --zone 'breaker of CB2'`, the failure of that middle breaker still tripped for a fault on one of its lines.

**Cause:** A breaker between two branches or two buses has a failure zone for each direction, and the name selected one.

**Fix:** A block, a shadow mode and their reversals go to both zones, each in its own area. The command exits with 1 if the other may be in an area that its directory lacks. Scenarios do the same. One order that the nodes apply to both was not chosen: the zones
can be in two areas, and the far ends know only their names.

**Cost:** Two orders instead of one. A block from 0.7.0 still binds one direction, until it is given again.

**Tests:** `StationOrderTest.OrderOnABreakersFailureCoversBothDirectionsOrNamesTheMissingArea` and `FailureStageOrder.BlockOfABreakersFailureCoversBothDirections`.
