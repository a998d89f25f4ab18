# A master that returned during a tripped fault gave it a second row

- **Found by** an independent tester (a model), for a line with a stuck breaker. A sweep of 72 simulated cuts and restarts of the standby showed it in 38, also for buses and transformers.
- **Cause:** for a branch, the reporter of last resort asked only its own master whether the fault had a report. For a bus, the master refused the closed window from its first tick, which was too late to join the decision's row.
- **Fix:** the reporter ignores a differential whose terminal reports a trip, unless the zone has been balanced since that window. A bus's records do not show its trip,
  so the history omits that refusal if the peer decided within the preceding second and [covers the window](../peer-coverage.md). That also corrects the logs of 0.7.0. None of the 72 runs has a second row now.
- **Tests:** `simulated_history.StuckBreaker/ReturningStandby.*`.
