# A spurious current trips a one-core line with an open pole (open)

- **Found by:** an independent tester (a model), on the real programs.
- **Symptom:** One failed CT trips a healthy line. Not every run trips, so allow six.
- **Steps:** Use one core, 220 kV, 50 Hz, and positions that are 5 ms late.
  1. The lines are AB (40 km) and BC (15 km). The sources are at A (0.03 pu reactance) and C (0.05 pu, with 1.02 pu at 4.8 degrees).
     The loads are 1 pu at B and 0.2 pu at C. The feeder at A is unmetered.
  2. At 108 ms, open pole a of AB at A, as in a single-pole dead time. The position stays closed.
  3. From 152.5 ms, add 0.5 pu at 325 degrees to that pole's CT. AB trips. The control omits step 2.
- **Variant:** In the tester's replay, a three-pole opening with a position 25 ms late did the same with 10 pu.
- **Cause:** `may_be_spurious` in `src/protection/one_core/ct_error_check.cpp` takes any voltage residual as proof of a fault.
  The bus VT does not measure the line behind an open pole, so the voltage across that pole is such a residual.
- **Fix:** None was tried. [The earlier fix](spurious-current-beside-unmetered-feeder.md) is incomplete.
- **Test:** `OneCoreSwitchingTest.SpuriousCurrentInAnOpenPoleTripsNothing`, an expected failure. Its open pole and its unmetered source are at B.
  Neither the open pole nor the spurious current trips alone.
