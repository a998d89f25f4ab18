# With one saturating core and no positions, a three-pole reclose onto a 45 pu fault has no row for its line

**Found by:** an independent tester (a model), on the daemons over Sampled Values.

**Grid:** 50 Hz, 220 kV buses A, B, C; AB 11 km, BC 42 km; an unloaded 200 MVA YNyn0 transformer at B; one source, of 1.03 pu behind 0.0203 pu (X/R 30) at A;
loads of 1.0607 pu at B (grounded) and 0.4272 pu at C (ungrounded). One core, no position inputs, default settings. Knees: 56 pu at AB@A and 46 pu at feeder@A,
times 0.8 to 1.2; remanence up to 0.6; gain errors up to 0.8%; seed 410180. Other CTs are linear. Values are per unit of 100 MVA, in a time-domain model. A line
has 0.00007 + j0.0007 pu and 0.0014 pu of charging per km (3 and 0.6 times that in the zero sequence). Loads have a power factor of 0.96. A bus's source and
load share one metered feeder. AB@A is the terminal of AB at A. Breakers follow the schedule, and interrupt at a current zero.

A knee is the symmetrical RMS current that reaches a flux of 1 with a resistive burden; the magnetizing current is 0.005 × knee × flux^21.
The seed is for `random.Random` in Python, which draws a uniform gain error, knee factor and remanence for each phase of each channel.

**Steps:** a permanent abc-g fault of 0.0017 pu on AB next to A at 85.6 ms, which trips at 90 ms. A opens at 158.8 ms and B at 158.5 ms. A recloses at 372 ms
(poles +0.6, 2.7, 3.7 ms) and B at 380 ms (+0.5, 1.5, 2.5 ms). They open at 443.2 and 449.8 ms. The run ends at 1.4 s.

**Expected:** a trip or refusal of AB for the second fault. Got: no row of AB and no gap; the healthy bus A is refused.

**Repeated:** 3 of 3 runs. The control (linear CTs) passes. An earlier build has the bug too.

**Cause:** the dead bus B keeps its end `tripped` and closed, and its undervoltage leaves no fault-free tick. The master could take the end of A's trip for a
reclose only after a healthy tick. Saturation gave A bad quality from the fault until that moment, so B's flag cancelled the candidate.

**Fix:** [`InterruptionTracker`](fast-clearing-hides-single-pole-reclose.md), which accepts records of bad quality.

**Test:** `ReturningFaultTest.RecloseOntoAFaultIsReportedIfTheTripEndedWithBadQuality`. A bad clock supplies the bad quality, because the uncoupled phases of
`RecloseNetwork` did not reproduce it with saturation.

**Cost:** in 3,005 random transient cases, 8 lines with a saturated one-core CT and no failure were refused once just after their clearing.
