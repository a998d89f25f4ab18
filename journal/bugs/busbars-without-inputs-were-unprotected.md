# A double busbar without selector inputs was unprotected

- **Found by:** a developer (a model), when an earlier tester's script no longer reached a ready area. No release has the bug.
- **Symptom:** With no `disconnector` entry in `[equipment]`, the bus zone and all its breaker-failure zones read `position_unproven` for ever. The manual of 0.7.0 says that such disconnectors count as closed.
- **Cause:** The [fix for restarts](restart-tripped-both-busbars.md) made a selector without an input unknown, like one whose input has not arrived.
- **Fix:** Only a configured input can be unknown. A site that wires no selectors has chosen to protect both busbars as one bus, as a busbar relay does without its disconnector replica.
  A configured input promises a selective trip, and is unknown only for a while or with an alarm, so that case still refuses.
- **Rejected:** The plan's `normally_open` states would be wrong after the first transfer, in any number of bays, and the currents check only one.
- **Tests:** `ReplaySourceTest.DisconnectorWithoutAnInputCountsAsClosed`, `BusbarMonitorTest.BusbarsWithoutSelectorInputsTripAsOneBus`.
