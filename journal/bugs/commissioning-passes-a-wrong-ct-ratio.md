# Commissioning passed a wrong CT ratio at light load

**Found by** an independent tester (a model). Both cores of a line's CT read half their current, and the line carried 8 MW. The status read `protected`, without
`standing_differential` or `bad_measurement`, on which the commissioning relies. An external fault then tripped the healthy bus. At 60 MW the alarm was raised.

**Cause.** Every supervision had a floor that suits a decision within milliseconds, the lowest being 0.34 pu for a branch. The mismatch was 0.04 pu.

**Fix.** Two slow checks judge the mismatch against the current. Neither changes a decision.

- `RatioMonitor` averages each bus section's sum over a second of undisturbed checkpoints, relative to the voltage's angle, so that noise cancels. It raises `bad_measurement` after two periods above 0.02 pu plus 3% of the sum of the currents' magnitudes.
- Beside a feeder without a CT there is no bus sum, so the master also checks each branch. A differential over a quarter of the load reads `standing_differential`. Between substations only its active part counts.

**Rejected for the branch.** The magnitude alone would list each line with wrong charging data as unprotected. The part in phase with the through current does the same whenever that current is reactive.
A balance of each end's own active power would ignore clock errors, but it includes the losses and the difference between the ends' voltages. The quarter exceeds a clock error of 0.6 ms (22% at 60 Hz) and a tap changer's range, and is under the default slope of 30%.

**Result.** Ratios of 0.5 at 8 MW, 0.667 at 15 MW, 0.9 at 75 MW and 1.25 at 20 MW raise the alarm. With correct CTs there was none in 20 mixed stations, the five example grids and five public grids, the last ten from phasors and from waveforms.

**Cost.** An unlisted load of over 2 MVA on a fully metered bus now raises `bad_measurement`, and one of over a quarter of a branch's load lists that branch as unprotected.

**Limits.** A CT without current shows nothing, and a coupler's CT keeps the fixed threshold. The manual gives the least loads.

**Tests.** `area.Commissioning.*`.
