# A brief flashover within a cycle of clearing has no row

- **Found by:** a developer (a model), in replay. It has not been run on the real programs.
- **Symptom:** The first fault trips, but its return has no second row and no stage.
- **Steps:** Two cores. A ground fault of line AB through 0.01 pu starts at 400 ms, and both breakers part at 450 ms. The pole at the source flashes over from 470 to 500 ms,
  while its position reads open. From 550 to 580 ms, the same flashover trips.
- **Cause:** Not traced. Probably the pause is under the [20 ms that make a returning current a new fault](early-flashover-unreported.md), and the current ends before the breaker-failure timeout.
- **Open:** No fix has been tried.
- **Test:** `UnreportedFaultTest.BriefFlashoverWithinACycleOfClearingIsReported`, an expected failure with a passing control.
