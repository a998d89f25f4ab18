# The live page omitted facts that the commands print

**Found by** an independent tester (a model) that used the page as an operator. The tests are those of `page.PageOmission`.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| No locked-out breakers, and no "host loss late" | The page did not read those keys | A tile, the lease, and a panel with all four lists of terminals | `AreaShowsTheFactsOfTheStatusCommand` |
| No flags of a frame, and a step's reason only as a tooltip | The tables lacked those columns | They have them. Every other member of the explanation is listed by its key, so a new one cannot be omitted | `FaultShowsTheFactsOfTheExplainCommand` |
| A clock warning pushed `substation_unreachable` out of view | Alarms were in alphabetical order, in a panel of about four rows | The worst come first, across areas, and so do the zones that need repair. An alarm that the page does not rank precedes the warnings | `FailureIsListedBeforeAWarning` |
| A resting pointer held back new alarms | No panel was rebuilt while the pointer was on one of its rows | The panels of the status have no links, and no longer wait | `NewAlarmAppearsUnderARestingPointer` |
| The charts drew a fault that main protection cleared beyond the deadline | Each row without a latency was drawn at the top edge, also in the run report | Such a fault is at the bottom edge | `ChartDoesNotDrawAClearedFaultBeyondTheDeadline` |
