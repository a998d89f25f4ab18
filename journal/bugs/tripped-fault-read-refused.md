# A tripped fault read `refused` while its decision was in no log

- **Found by** an independent tester (a model). The standby was cut from a substation, and the holder died just after its command, or had a full disk.
- **Cause:** a log that was readable counted as having its master's reports, even if it ended before the fault. And a refusal that was not deferred counted as the holder's,
  even if that master had taken over during the fault.
- **Fix:** `may_lack_decision()` asks for each master whether its coverage includes the window. A holder's refusal excludes a trip only if its leader term began a window length earlier.
  The row becomes `refused` once each substation of the zone is covered again, because a substation then sends its breaker log.
- **Rejected:** `unconfirmed` whenever a master's coverage is missing. A master that was down never covers that time, so the row would never resolve.
- **Cost:** a query of one zone also reads the epoch entries of its range.
- **Tests:** `simulated_history.UnloggedTrip.*`. The last assertion of `HistoryRows.RefusalOfAStandbyIsUnconfirmedWithoutTheHoldersReports` expected the wrong answer, and now expects both states.
