# One bay without a valid core blinds every line of its bus section

**Open.**

- **Found by:** an independent tester (a model), on real processes.
- **Steps:** A feeder's breaker is open, and both of its cores have the test flag, as during maintenance. A failed merging unit that carries both cores is the same. Another line of the bus, with valid instruments, gets a bolted fault.
- **Symptom:** The fault is refused as `bad_quality`. Every line, the bus and every breaker-failure stage of the section are unprotected while that lasts, and on a double busbar those of both busbars. The status lists those zones correctly, but names only core 1 under "Failed CT cores". With one core flagged, the line trips.
- **Cause:** `BusMonitor::read_sample()` gives every terminal bad quality if one has no usable reading, because the bus sum then cannot supervise the other CTs. CTs with two cores do not need that sum. `CtMonitor::find_failed_core()` can name only one core.
- **Proposed fix:** Treat such a terminal as an unmetered feeder, beside which the same lines are protected. The bus differentials, the references and the skew monitor assume that a section is always or never metered, so the transitions in both directions need the transient test.
- **Expected failure:** `FailedBay.InvalidCoresLeaveTheOtherLinesProtected`.
