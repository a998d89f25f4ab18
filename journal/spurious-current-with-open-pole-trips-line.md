# A spurious current trips a one-core line with an open pole

- **Found by:** an independent tester (a model), on the real programs.
- **Symptom:** One failed CT trips a healthy line. Not every run trips, so allow six.
- **Steps:** Use one core, 220 kV, 50 Hz, and positions that are 5 ms late.
  1. The lines are AB (40 km) and BC (15 km). The sources are at A (0.03 pu reactance) and C (0.05 pu, with 1.02 pu at 4.8 degrees).
     The loads are 1 pu at B and 0.2 pu at C. The feeder at A is unmetered.
  2. At 108 ms, open pole a of AB at A, as in a single-pole dead time. The position stays closed.
  3. From 152.5 ms, add 0.5 pu at 325 degrees to that pole's CT. AB trips. The control omits step 2.
- **Variant:** In the tester's replay, a three-pole opening with a position 25 ms late did the same with 10 pu.
- **Cause:** `may_be_spurious` in `src/protection/one_core/ct_error_check.cpp` took any voltage residual as proof of a fault.
  The bus VT does not measure the line behind an open pole, so the voltage across that pole is such a residual.
- **Fix:** A pole of a healthy line has either no current or no voltage across it. The residual counts only in an operating phase in which the
  other ends carry a settled current. [The same test](wrong-position-hid-an-open-ct.md) supervises an end that reads open.
- **Tests:** `OneCoreSwitchingTest.SpuriousCurrentInAnOpenPoleTripsNothing` and `.SpuriousCurrentWhilePolesOpenOrRecloseTripsNothing`.

On the first 400 seeds of `draw_open_pole_case`, whose plans have wrong charging and zero-sequence data, and whose CTs saturate:

| Variant | Healthy trips | Line faults tripped |
|---|---|---|
| Any residual | 47 | 212 |
| A residual in any phase with current | 3: an external fault or a second pole caused it | 187 |
| **In an operating phase with current (chosen)** | 0 | 207 |

A radial line's far end has no current in a bolted fault either. Such a fault trips if the residual fits it, and all ends' voltages fell in the last 40 ms:
an opening pole does not lower the near one. The external-fault bit could not carry that evidence, because a ripple sets it in ordinary faults.

**What no rule can tell.** A pole of a radial line opens, a feeder fault lowers the near voltage, and the CT reads that fault's current, all at once.
The far end reads no voltage and no current, as it does in a bolted line fault, and the near end's readings are that fault's too.

**Cost:** the table's 5 faults. Beside an unmetered feeder, a radial line's reclose onto a bolted fault is refused: a feeder fault and a spurious current in the dead time read alike.
