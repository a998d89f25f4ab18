# A spurious current in one core trips a line and then a bus

**Found by** an independent tester (a model), with a ground loop and with a test set on one core.

**Symptom.** The right core read 0, and the other a steady current. The line tripped, and 120 ms later its breaker "failed".

**Cause.** A core that read nothing beside a steady current counted as open, because "no failure makes a core read a current that does not
flow". That excluded the right core, even against the bus sum.

**Fix.** A core counts as open only if the other one balances the bus, or feeds a bolted three-phase fault of a bus that was in
service: a ground loop couples a residual current, and no test set is connected under load. Otherwise both stay in use, and a zone must operate on each. A core
that opens under load is still named by its increment, also beside an unmetered feeder.

The breaker-failure stage read only the core with the larger current. A tester tripped a bus with 66 A in one core of an open breaker beside an
unmetered feeder, and with 42 A, which is within the bus sum's tolerance, at a metered bus. This file once called that fixed, but neither the
fix nor its test had been committed. A pole's current now needs a second source: the other core, or the sum of the bus's other CTs. Otherwise the stage is refused. A spurious current also hides a dead time, so after 80 ms without
confirmation no later current confirms the stage.

**No rule can tell** a spurious current in the only core beside an unmetered feeder from a weak infeed through a stuck pole: no other instrument
measures it, and a resistive fault leaves the voltage normal. An open position does not settle it, because a pole can arc behind parted contacts.

At first a steady overcurrent above half the CT's rating counted alone there, and in an undervoltage. A spurious current of that size tripped the bus, so
that exception is deleted; see `BreakerFailureTest.SpuriousCurrentOverHalfTheCtRatingIsNoFailure`.

**Cost.** A stuck breaker with one working core is refused beside an unmetered feeder, and on a faulted bus.
`LineEventTest.OneStuckPoleIsOneFailure` and `BreakerFailureTest.StuckBreakerFails` therefore fail with one core beside such a feeder, as expected. At metered buses, 200 of 200 simulated stuck breakers tripped on
time with either core count, before and after. The exclusion of cores had no cost in 4,585 injected failures on fresh transient cases: 99.75% of the
faults tripped with an open core, before and after.

**Tests.** `BreakerFailureTest`, `BreakerMonitorTest.RecloseBehindASpuriousCurrentIsNoFailure`, `LineEventTest.WeakStuckPoleIsRefusedOnlyWithOneCore`,
`InstrumentErrorTest.SpuriousCurrentInOneCoreOfAnUnloadedLineTripsNothing` and `FaultTripsThroughACoreThatOpenedUnderLoad`.
