# The dead-station stage trips a station that is only cut off

**Found by** the project's own simulation of release 0.7.0. Two faults of 200 ms each, on the two busbars of a cut-off station, overlap by 50 ms.
Main protection clears both, and the far ends still trip after the stage's delay of 250 ms.

**Cause.** The busbars are one electrical point, so no far end's current changes by 10% when the first fault ends. The stage times both as one fault.
[The stage's design](../dead-station-stage.md) has the details.

**No fix exists.** Take one bolted fault of a dead station that lasts from the first inception to the second clearance. Every far end has the same currents and voltages, and no node hears the station in either case.
A rule that refuses the two faults therefore refuses that one, which is the stage's purpose. [A reviewer (a model)](../review-of-claimed-impossibilities.md) could not refute this.

| Attempt | Why it fails |
|---|---|
| A step of under 10% | Two bolted faults at one point give no step at all |
| Refuse only in stations with two busbars | A bus and the first meters of its line are one point too |
| A longer delay | Each further fault adds its clearing time. Twice the slowest main protection's time covers two faults, and is a setting |
| The station announces its death | A lost message would then disable the stage, and a station without DC supply sends none |

The promises keep this exclusion, and the checker does not: it reports the trip under P6.

**Test** (expected failure). `simulation.KnownViolations.CutOffStationIsNotTrippedByOverlappingFaultsOfItsTwoBusbars`.
