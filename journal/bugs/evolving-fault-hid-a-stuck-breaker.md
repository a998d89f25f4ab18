# A fault that moved to other phases hid a stuck breaker

**Found by** the random campaign, seeds 5100408 and 5101785. A bus fault moved from phase A to B and C, and its stuck breaker had no stage and no refusal.

**Cause.** The trip named phase A, whose current ended. The breaker fed B and C with less than twice its load.

**Fix.** Only a line is cleared by one pole, so after a bus trip every pole with a fifth of the largest peak counts. After a line's trip, so does a pole
that conducts under 0.5 pu of voltage.

**Test.** `BreakerMonitorTest.FaultThatMovesToOtherPhasesWithLessThanTheLoadIsReported`.
