# One merging unit's clock error trips a bus or a line

**Found by** an independent tester (a model), with a bay unit that carried both cores and was steadily 0.4 to 1.5 ms off.

**Symptom.** An external fault tripped the healthy bus at its inception. Beside an unmetered feeder, it tripped the healthy line as it cleared.

**Cause.** Nothing compared the units of one substation. The first ticks of a through fault reached one CT alone, as those of a bus fault do. A line
took its alignment from the voltages, which show only the VT's unit.

| Option | Result |
|---|---|
| Invalidate a stream whose delay differs from the others' | Rejected by reasoning: units of two makes differ by as much with right clocks, and a faster unit can hide its lag |
| Always allow for 2 ms | Rejected by reasoning: every trip pays |
| Bound each unit's skew by the delays, tighten it by the load, and trip only what no shift within it explains | Chosen. The phasor of a shifted waveform is an earlier phasor, rotated, so the bus's test is exact in a transient |

The record had no byte to spare for the bound: four of them made the largest command 3 bytes too long. It shares the exponent's byte, whose high bits earlier logs have clear.

Fresh transient cases, with a unit for each instrument and one CT shifted by -3 to 6 ms:

| | Cases | Healthy trips | Faults refused or unreported | Detection p50 / p90 |
|---|---|---|---|---|
| Shifted, before | 300 | 13 | 27% | 2.6 / 26.4 ms |
| Shifted, after | 900 | 0 | 36% | 2.8 / 29.6 ms |
| Right clocks, before | 200 | 0 | 1 of 152 | 2.5 / 4.9 ms |
| Right clocks, after | 200 | 0 | 6 of 152 | 2.5 / 6.3 ms |

The five new refusals are heavy faults that saturate their CTs beside an unmetered feeder. Two changes came after this table:

- In 800 further cases, one bus tripped: an undeclared load of 0.15 pu hid most of the angle of a small current. Allowing a larger residual
  only delayed that trip. The bus's shifts now also cover the angle that such a load can hide.
- The faulted line was refused, because the unbalanced bus marked its CT as saturated. A bus that a shift balances now counts as balanced, which cut the
  refusals in those 800 cases from 243 to 159.

**Tests.** `UnitSkewTest` and `BayUnitTest`.
