# The dead-station stage trips a station that is only cut off

**Found by** the project's own simulation of release 0.7.0. Two faults of 200 ms each, on the two busbars of a cut-off station, overlap by 50 ms.
Main protection clears both, and the far ends still trip after the stage's delay of 250 ms.

**Cause.** The busbars are one electrical point, so no far end's current changes by 10% when the first fault ends. The stage times both as one fault.
[The stage's design](../dead-station-stage.md) has the details.

**Open.** The promises exclude this case, but nobody independent has checked that no rule can refuse it.

**Test** (expected failure). `simulation.KnownViolations.CutOffStationIsNotTrippedByOverlappingFaultsOfItsTwoBusbars`.
