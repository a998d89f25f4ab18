# A right clock, or one in holdover, was distrusted

**Found by** an independent tester (a model).

**Symptom.** A standby whose start error of 1 ms was slewed away kept `clock_fault` for good, so the holder's crash tripped nothing. Masters that drifted at 14 ppm lost their holdover after 35 s instead of 60.

**Cause.** The baseline of the delays held the start's error, so the correction read as a drift, which had no timeout. The limits for a drift and an offset left out what holdover permits.

**Fix.** A drift is trusted after 60 s, as a step is, and the master then holds authority only at instants that are granted with and without it. Each heartbeat states the sender's holdover error, and both limits grow by the two nodes' errors.
Doubling the local error instead would have left a substation at a drifting master's site distrusting its own right clock.

**Cost.** Two bytes in each heartbeat. A master whose source is wrong by 0.5 to 4 ms bids again after a minute, with that margin.

**Tests.** `ClockMonitorTest.{ThePermittedDriftEndsNoHoldoverOnAnyPath, ARightClockStaysTrustedWhileItsPeerDriftsInHoldover, TrustsASlewThatCorrectedAHiddenErrorWithinAMinuteAndStillSuspectsIt}`.
