# Small errors of the text log, event reports, points and gaps

**Found by** independent testers (models), each once, and by the project's own campaigns.

**Fixed.**

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A late trip pulsed `trip_missed` twice | The row was reported as `unconfirmed` and again as `late`, which share that point | A changed outcome pulses only another point | `outstation.PointQuality.TripThatIsFirstUnconfirmedAndThenLatePulsesOnce` |
| `wabp explain --report` exited with 2 for a refusal without frames, after it had written the CSV file | The COMTRADE record needs samples | It warns, and exits with 0. `--comtrade` alone still fails | `planner.MisleadingOutput.EventReportOfARefusalWithoutFramesSucceeds` |
| A new bay in a ring moved the point addresses of its neighbors' breaker-failure zones | Those breakers' terminals get new ids, and so do their zones | A new zone [keeps the addresses](../status-of-one-master.md#point-addresses) of its removed namesake | `planner.MisleadingOutput.NewRingBayMovesNoPointAddress` |
| The text log's lines did not start as the manual said | The manual omitted the time and the level | The manual names them. The format stays, because users' filters match it | |

**Open.**

| Symptom | Cause | Test (expected failure) |
|---|---|---|
| A reboot of both masters under a wrong time source shortens the outage's gap | The logs hold no raw clock | `simulation.HistoryClock.RebootUnderAWrongTimeSourceIsAGapWhereverTheClocksResume` |

The short gap after a master's crash within a second of its refusal has since been [traced and fixed](needless-gaps-on-stalling-hosts.md).
