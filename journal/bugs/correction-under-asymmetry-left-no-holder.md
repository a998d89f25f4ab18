# A clock's correction under asymmetry left an area without a holder

- **Found by** the mixed campaign, seeds 2800363 and 5101095. Both masters started 0.4 ms off or more, under 3.5 or 4.5 ms of asymmetry, and were corrected.
- **Cause:** the correction moved the offset away from zero and from the baseline of the wrong clock, so it counted as an error for 60 s. Delays cannot tell the two apart.
- **Fix:** a master need not know which reading is right, because it can [hold authority only where both agree](small-clock-error-at-a-masters-start.md). It trusts a step or drift that
  its peers do not contradict once most substations hear no holder. In its first 60 s, any node also trusts such a step unless its peers had agreed with the earlier reading.
- **Also fixed:** the drift baseline was frozen during distrust, so a route change in that time kept a right clock distrusted for ever. An abrupt fall of a delay now lowers it then too.
- **Rejected:** a new baseline at each change of the round trip. A queue would then excuse a real drift and cancel its offset.
- **Tests:** `MasterClock.CorrectionUnderAsymmetryLeavesAHolder`; in `ClockMonitorTest`, `AcceptsTheCorrectionOfAWrongStartUnderAsymmetry`,
  `UncertaintyCoversAStepThatIsTrustedForLackOfAHolder` and `RouteChangeDuringADriftDoesNotPreventTheRecovery`.
