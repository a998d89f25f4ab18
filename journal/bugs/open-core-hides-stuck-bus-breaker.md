# One open core of two hides a stuck breaker after a bus trip

**Found by:** an independent tester (a model), on the daemons over Sampled Values.

**Grid:** 50 Hz, 220 kV buses A, B, C; lines AB and BC of 30 km; sources of 1.03 pu behind 0.03 pu (X/R 15) at A and C; a load of 1.5 pu at B. Two linear cores,
default settings, positions 5 ms late. Values are per unit of 100 MVA, in a time-domain model. A line has 0.00007 + j0.0007 pu and 0.0014 pu of charging per km
(3 and 0.6 times that in the zero sequence). Loads have a power factor of 0.96. A bus's source and load share one metered feeder. AB@A is the terminal of AB at
A. Breakers follow the schedule, and interrupt at a current zero.

**Steps:** a permanent a-g fault of 0.01 pu on bus A at 100 ms, which trips at 103 ms. At 120 ms, phase a of the first core of AB@A reads 0. feeder@A opens at
150 ms. AB@A is stuck, and feeds the fault until the run ends at 1 s.

**Expected:** "breaker of AB at bus A" trips or is refused at about 223 ms. Got: no row for it, and AB@B gets no trip. The only rows are refusals of the healthy
line AB from 181 ms, and of bus A at about 720 ms.

**Also with:** either core; a failure at 100, 120 or 190 ms; one stuck pole; a three-phase fault with all three phases of the core open (then bus A has no
second row). After a line's trip, the same core failure gives the right stage.

**Repeated:** 3 of 3 runs. The control (no core failure) trips the stage. An earlier build has the bug too.

**Cause:** once the other breakers are open, the core that reads 0 balances the faulted bus, so `CtMonitor::select_core` prefers it. The timer read that core
alone, and saw an interruption. Redundant readings could only confirm a current.

**Fix:** `BreakerMonitor::detect_hidden_flow` lets a redundant reading raise a suspicion: after a bus trip or another breaker's stage, the larger core. The stage
is refused as `bad_quality`. It cannot trip, because an open breaker with a spurious current in one core gives the same currents.

**Test:** `PermanentFaultTest.StuckBusBreakerIsReportedWithOneOpenCore`.

**Cost:** a breaker with a spurious current in one core has a refused stage after each bus trip.
