# A replay tripped healthy lines before its record began

**Found by** an independent tester (a model), with three COMTRADE records, of which one began after an external fault had ended.

**Cause.** Before its record, a replay repeats the first phasors as valid. They contradicted the other ends' fault current.

**Fix.** Those measurements are marked as extrapolated, and their currents have no error bound, so the line is refused. Their checkpoints
remain a pre-fault reference, which a short record needs. Bad quality would have removed it.

**Cost.** A fault that ends before every end's first 24 ms of record is refused. Records that start far apart at an off-nominal frequency
can still raise `line_misaligned`.

**Test.** `PlantConditionTest.ReplayTripsNothingBeforeARecordHasStarted`.
