# The checker shortened the holder's claim at a backward clock step

**Found by** an independent tester (a model). After all clocks stepped back by 2 s or more, the checker reported "no holder that could trip" for a second
before the step. An overlap of two holders in that time would have gone unreported.

**Cause.** The recorder ended a claim at the send time of the first bid without authority. After the step, that time is on the stepped clock.

**Fix.** A claim lasts at least until the send time of its own last bid.

**Tests.** `TrafficRecorder.KeepsAClaimUntilItsLastBidBeforeABackwardStep`; `HistoryClock.RebootUnderAWrongTimeSourceIsAGapWhereverTheClocksResume`, which had the false violation.
