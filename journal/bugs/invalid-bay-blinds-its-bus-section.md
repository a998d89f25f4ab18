# One bay without a valid core blinded every line of its bus section

- **Found by:** an independent tester (a model), on real processes.
- **Steps:** Both cores of a feeder have the test flag, as during maintenance, or their merging unit has failed. Another line of the bus, with valid instruments, gets a bolted fault.
- **Symptom:** The fault was refused as `bad_quality`, as was every other of the section, and on a double busbar those of both busbars.
- **Cause:** `BusMonitor::read_sample()` gave every terminal bad quality if one had no usable reading, because the bus sum then cannot supervise the other CTs. CTs with two cores do not need that sum.
- **Fix:** After 128 ms without a usable core, the terminal alone has bad quality, and the section runs as beside an unmetered feeder. When the CT returns, its first reading becomes its reference.
- **Two regressions of the first version,** found by an independent tester (a model): a bus fault had no row, since the section always read balanced; and the returned terminal stayed invalid for a whole reference history.
  A disturbance that the measured terminals feed together is now a candidate of the bus. `FaultRuleTest.{BusFaultBesideAnUnmeasuredBayIsACandidate, TripsLineSoonAfterItsCtHasReturned}` cover both.
- **Why not at once:** A short gap in a stream is common on a busy host. Suspending the section keeps its references and its verdict, so all of it is protected again with the next sample.
- **Not covered:** A section with a one-core CT needs the sum. So does one in which another CT has lost both cores, which only the sum has shown. Both stay unprotected, and the status says so.
- **Tests:** `FailedBay.{InvalidCoresLeaveTheOtherLinesProtected, CoresThatReturnUnderLoadCauseNoTripAndNoRefusal}`.
