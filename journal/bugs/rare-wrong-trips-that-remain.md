# Rare wrong trips that remain

**Found by** the project's own campaigns and runs, up to release 0.7.0.

**Open.**

| Symptom | Cause | Test (expected failure) |
|---|---|---|
| One trip signal is lost or delayed beyond the substation, and the failure stage of its sound breaker trips | The signal is not repeated before the timeout, and the currents equal those of a stuck breaker | `area.LostTripSignal.TripsNoBreakerFailureStageOfASoundBreaker` |

**Not reproduced,** and so without a test:

- Mixed stations with one failed instrument gave a new kind of wrong answer about [every 8,000 faults](../sweeps-of-the-fault-rule.md). `wabp campaign --class station_failures --seed 49000 --faults 6000` had no violation in 267 runs.
- A surge of over 3 ms shortly before an external fault may still trip a transformer or a long line. No case is known: each that was found is fixed, and is a test `emt.pulse_*`.
  `tools/emt_run.py pulse --count 600 --seed 4901 --timings before onset` on a set of 1,350 cases tripped nothing.
