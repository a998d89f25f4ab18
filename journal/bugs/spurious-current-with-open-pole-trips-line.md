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

## The remaining trips, and one rule for them

Release 0.6.0 kept an exception for a radial line, whose far end has no current in a bolted fault either: it tripped if the residual fitted the fault and all ends'
voltages had fallen within 40 ms. Seed 22292 tripped through it. 3 of 18,000 fresh seeds (from 500000) tripped too, then 5 of 30,000 (from 600000) and 2 of 30,000 (from 700000) after partial fixes.

| Seeds | Cause |
|---|---|
| 22292, 505875, 516707 | A bus fault lowered the near voltage, and the pole interrupted within those 40 ms |
| 502755, 605668, 618565, 627891, 629274 | One pole was open or had just reclosed. The residual was in another phase, beside a bus fault, with a wrong zero-sequence impedance or a saturated CT |
| 623118 | The pole had interrupted one tick earlier. A current that still counted as settled had fallen by 3%, and so had the far voltage |
| 714304, 728465 | The spurious current equalled the load from before the opening, so the end read undisturbed, and its CT counted as verified |

All are trips while a pole is open or opening, so the rule no longer tries to interpret the voltages in that state. `has_interrupted_phase` refuses a loaded line
if the other ends have no current in any phase, now or at a checkpoint. The exception is gone, with `kVoltageDropBit`. The allowance for an opening pole, which only one of the two voltage tests had, now applies to both.
A closed end without a bus sum is never verified, so its idle records carry voltages too, which adds 17 bytes.

| Variant | Trips of the first 9 seeds | Line faults tripped, of the first 400 seeds |
|---|---|---|
| 0.6.0 | 9 | 202 |
| Without the exception | 6 | 197 |
| Also refusing a phase with a voltage across it and no current. The voltage's tolerance is too wide beside a bus fault | 5 | 196 |
| Refusing a phase without current instead | 1 | 193 |
| **Also the allowance in both tests (chosen)** | 0 | 191 |

The chosen rule tripped in none of 30,000 fresh seeds (from 800000). On 144 transient cases with unmetered feeders, it trips the same 44 of 96 faults as 0.6.0.

**Considered.** The exception could be narrowed: to the phase whose near voltage fell, to a closer fit, or to the first cycle. Each only makes the coincidence rarer.
A pole of a radial line opens, a feeder fault lowers the near voltage, and the CT reads that fault's current, all at once: the far end then reads no voltage and no current,
and the near end's readings are those of a bolted line fault too. No rule can trip the one and not the other.

**Cost.** With one core beside an unmetered feeder, a bolted fault of a radial line is refused, and so is any fault while a pole is open. A second core or a metered feeder restores the trip.

**Outside P6.** Seed 31149 of `draw_open_position_case` still trips. Its CT is open and its position input reads open throughout, which are two failed instruments. Its test stays an expected failure.
