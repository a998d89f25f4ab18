# A subsidence current failed a slow breaker

**Found by** an independent tester (a model). Both cores were saturated, the last pole interrupted 9 ms before the timeout, and the bus tripped.

**Cause.** The CT's decaying tail kept the tick current over the detector. It was recognized as subsidence only once the phasor had fallen to 20%.

**Fix.** A pole conducts only if its tick current has also reached 40% of its phasor within 3 ms. A sinusoid reaches 60%.

**Cost.** A deeply saturated CT can delay the stage by up to half a cycle.

**Test.** `BreakerMonitorTest.SubsidenceCurrentShortlyBeforeTheTimeoutIsNoFailure`.
