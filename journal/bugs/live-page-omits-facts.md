# The live page omits facts that the commands print

**Found by** an independent tester (a model) that used the page as an operator. All causes are in `web/monitor.js`.

**Open.** The tests are expected failures of `page.PageOmission`.

| Symptom | Cause | Test |
|---|---|---|
| No locked-out breakers, and no "host loss late" | The page does not read those keys | `AreaShowsTheFactsOfTheStatusCommand` |
| No flags of a frame, and a step's reason only as a tooltip | The tables lack those columns | `FaultShowsTheFactsOfTheExplainCommand` |
| A clock warning pushes `substation_unreachable` out of view | Alarms are in alphabetical order, in a panel of about four rows | `FailureIsListedBeforeAWarning` |
| A resting pointer holds back new alarms | A panel is not rebuilt while the pointer is on one of its rows | `NewAlarmAppearsUnderARestingPointer` |
| The chart draws a fault that main protection cleared beyond the deadline | Each row without a latency is drawn at the top edge, also in `web/run_report.js` | `ChartDoesNotDrawAClearedFaultBeyondTheDeadline` |
