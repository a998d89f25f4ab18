# With nothing failed, a single-pole reclose onto a fault has no row if local relays clear it quickly

**Found by:** an independent tester (a model), on the daemons over Sampled Values.

**Grid:** 50 Hz, 220 kV buses A, B, C; AB 15 km, BC 100 km; one source, of 1.03 pu behind 0.03 pu (X/R 15) at A; loads of 0.2 pu at B (grounded) and at C
(ungrounded). Two linear cores, default settings, positions 5 ms late (closed while only one pole is open). Values are per unit of 100 MVA, in a time-domain
model. A line has 0.00007 + j0.0007 pu and 0.0014 pu of charging per km (3 and 0.6 times that in the zero sequence). Loads have a power factor of 0.96. A bus's
source and load share one metered feeder. AB@A is the terminal of AB at A. Breakers follow the schedule, and interrupt at a current zero.

**Steps:** a permanent b-g fault of 0.002 pu on BC next to C at 90 ms, which trips at 98 ms. Pole b opens at both ends at 135 ms and recloses at 460 ms. All
poles open at 505 ms, as by a switch-onto-fault relay. The run ends at 1.4 s.

**Expected:** a trip or refusal of BC for the second fault, of about 6 pu for over 45 ms. Got: no GOOSE trip, no row of any zone, and no gap.

**Repeated:** 3 of 3 runs, and once each with the reclose at 440, 480 and 500 ms. The control (all poles open at 580 ms) passes. An earlier build has the bug
too.

In an offline replay only: clearing after 60 ms is silent in 1 of 4 checkpoint phases; a reclose at 700 ms, or no position inputs, gives a row.

**Cause:** C, which has no infeed, reports `tripped` through the dead time. The master told an outdated flag from a present one by positions and by fault-free
ticks. Once the line was open again, the newest fault-free tick followed the candidate, and C's flag cancelled it.

**Fix:** `InterruptionTracker` decides from the currents alone that the tripped fault has ended: its faulted phases have had no differential current for 10 ms.
From then on, a flag of that trip cancels no candidate, and the decided fault suppresses none. It needs no position, voltage or good quality, so it also fixes
the reclose [after a CT failure](failed-ct-hides-single-pole-reclose.md) and [with a saturated CT](saturated-reclose-unreported.md). It only adds refusals.

A refusal by the substation, from its own current, was rejected: one end cannot tell a reclose onto the fault from one onto load or an external fault.

**Test:** `PermanentFaultTest.QuicklyClearedSinglePoleRecloseIsReported`.

**Cost:** in 3,005 random transient cases (recloses, flashovers and stuck poles; 40% with a failed instrument, 40% with saturation), refusals rose from 5,832 to 5,936.
That run included first versions of the timer's fixes. Most new refusals of a cleared line follow a failed instrument, or a saturated one-core CT.
