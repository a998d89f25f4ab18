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

**Suspected cause (trace and reading):** C, which has no infeed, reports `tripped` through the dead time, so `evaluate_reclosed_branch` gives only a candidate.
Probably `WindowTracker::is_candidate_tripped` then drops it: once the line is open, `fault_free_tick_` passes `first_tick` before the refusal is due,
`has_fault_returned` becomes false, and C's stale `tripped` flag claims the candidate. `had_candidate_ended` is computed before that tick's update.

**Fix:** None yet; none was tried.

**Test:** `PermanentFaultTest.QuicklyClearedSinglePoleRecloseIsReported`, an expected failure with a passing control.
It needs the voltage that C's ungrounded load feeds back onto the open phase; without it, the reclose is refused.
