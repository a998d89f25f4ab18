# A spurious current trips a one-core line while a pole is open

**Found by** an independent tester (a model), on the real programs.

**Symptom.** A healthy line trips with one failed instrument.

**Steps.** Lines AB and BC at 220 kV, over Sampled Values. 50 Hz, 40 and 15 km, one core, positions 5 ms late, and an unmetered feeder at A. Sources of 0.03 pu at A and 0.05 pu at C (1.02 pu, 4.8 degrees); loads of 1 pu at B and 0.2 pu at C.
Pole a of AB at A opens at 108 ms. From 152.5 ms its CT reads a spurious 0.5 pu at 325 degrees, and AB trips. With the pole closed it does not.
In replay, a three-pole opening with a position 25 ms late did the same with 10 pu.

**Cause.** `may_be_spurious` takes any voltage residual as proof of a fault. The bus VT does not measure the line behind an open pole, so the voltage across that pole is such a residual.

**Open.** No fix has been tried.
