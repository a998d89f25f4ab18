# Rare wrong trips that remain

**Found by** the project's own campaigns and runs, up to release 0.7.0.

**No bug: a lost trip signal.** Only the test's driver sent each signal once. `GooseTripDriver` repeats it after 2, 6, 14 and 30 ms, and `area.LostTripSignal.TripsNoBreakerFailureStageOfASoundBreaker` now loses up to four frames.
A breaker that no frame reaches has the currents of a stuck one, and its failure stage is the only way left to clear the fault.

**Not reproduced,** and so without a test:

- Mixed stations with one failed instrument gave a new kind of wrong answer about [every 8,000 faults](../sweeps-of-the-fault-rule.md). `wabp campaign --class station_failures --seed 49000 --faults 6000` had no violation in 267 runs.
- A surge of over 3 ms shortly before an external fault may still trip a transformer or a long line. No case is known: each that was found is fixed, and is a test `emt.pulse_*`.
  `tools/emt_run.py pulse --count 600 --seed 4901 --timings before onset` on a set of 1,350 cases tripped nothing.
