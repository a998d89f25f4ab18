# A reclose just after a trip had no row while both masters were down

**Found by** an independent tester (a model).

**Symptom.** A line reclosed onto its fault 150 ms after wabp had tripped it, and both masters had died in between. The history had no row for the reclose, and read complete.

**Cause.** A substation discarded every pickup within 180 ms of its zone's last execution, before or after it.

**Fix.** An execution answers only a pickup that began before it, and at most a window length before the executed window. The next pickup gets its own suspect window at once.
A bus or a breaker failure is dated by the substation itself, so the same start remains the same fault.

**Cost.** One end cannot tell a reclose from the rest of a fault that an inhibited trip left on. If both masters die within about 0.3 s of such a trip, the fault can get a second row.

**Test.** `UnconfirmedPickup.RecloseJustAfterAnExecutionIsRefusedWhileNoMasterRuns`.
