# An open pole's flashover onto a tripped bus has no trip and no row

**Found by:** an independent tester (a model), on the daemons over Sampled Values.

**Grid:** 50 Hz, 220 kV buses A, B, C; AB and BC of 30 km; sources of 1.03 pu behind 0.03 pu (X/R 15) at A and C; a load of 1 pu at B. Two linear cores, default
settings, positions 5 ms late. No instrument fails. Values are per unit of 100 MVA, in a time-domain model. A line has 0.00007 + j0.0007 pu and 0.0014 pu of
charging per km (3 and 0.6 times that in the zero sequence). Loads have a power factor of 0.96. A bus's source and load share one metered feeder. AB@A is the
terminal of AB at A. Breakers follow the schedule, and interrupt at a current zero.

**Steps:** a permanent a-g fault of 0.01 pu on bus A at 100 ms, which trips at 104 ms. Both breakers open at 150 ms. At 210 ms, pole a of AB@A conducts again
with its position open, until the first current zero after 310 ms. The run ends at 1.2 s.

**Expected:** the stage of AB@A (a faulted pole conducts 120 ms after the trip), or a new row of bus A. Got: only the first row, and no gap. If the pole
conducts to the end, bus A is refused from 383 ms, and the stage is never tripped or refused.

**Repeated:** 4 of 4 runs. The control (flashover at 450 ms) gives a refusal. An earlier build has the bug too. In an offline replay, a flashover at 180 ms
trips the stage, and one onto a line or transformer at 200 or 240 ms has its own window.

**Cause:** the timer ends once the position is open without current. `TwoCoreSupervisor::update_verdict` started no mismatch for 200 ms while all breakers were
open, and left that current to the timer that had ended.

**Fix:** that rule exists for the end of a DC offset in a parted pole, which the phasors show for one cycle. A longer mismatch now starts a window. The bus is
refused and not tripped, because the current of an open breaker may be induced.

**Test:** `PermanentFaultTest.FlashoverOntoATrippedBusIsReported`.

**Cost:** the row starts about 20 ms after the flashover.
