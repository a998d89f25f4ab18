# After a one-core CT has failed, a single-pole reclose onto a fault has no row for its line

**Found by:** an independent tester (a model), on the daemons over Sampled Values.

**Grid:** 50 Hz, 220 kV buses A, B, C; AB 130 km, BC 10 km; one source, of 1.03 pu behind 0.04 pu (X/R 15) at A; grounded loads of 0.6 pu at A and 0.26 pu at B.
One linear core, default settings, positions 5 ms late (closed while only one pole is open). Values are per unit of 100 MVA, in a time-domain model. A line has
0.00007 + j0.0007 pu and 0.0014 pu of charging per km (3 and 0.6 times that in the zero sequence). Loads have a power factor of 0.96. A bus's source and load
share one metered feeder. AB@A is the terminal of AB at A. Breakers follow the schedule, and interrupt at a current zero.

**Steps:** a permanent b-g fault of 0.005 pu in the middle of AB at 83 ms, which trips. The CT of AB@A reads 0 in all phases from 134 ms. Pole b opens at both
ends at 150 ms, and recloses at 485 (A) and 504 ms (B). All poles open at 555 ms. The run ends at 1.4 s.

**Expected:** a refusal of AB for the second fault, of about 9 pu for 70 ms. Got: no row of AB and no gap; only the healthy bus A is refused.

**Repeated:** 3 of 3 runs. The control (no CT failure) passes. An earlier build has the bug too. A gain of 2 in a healthy phase of that CT did the same once.

**Cause:** the end without infeed reports `tripped` through the dead time. No usable tick showed the line fault-free, and no position showed the reclose, so
`WindowTracker` took the pickup for the decided fault.

**Fix:** [`InterruptionTracker`](fast-clearing-hides-single-pole-reclose.md). It examines only the faulted phases, because the load of the closed poles is a
differential current beside a failed CT.

**Test:** `PermanentFaultTest.SinglePoleRecloseIsReportedAfterACtFailure`.

**Cost:** such a line can also be refused once in its dead time, while its ends are still picked up.
