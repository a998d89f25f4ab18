# A stuck pole of a two-phase fault is refused

**Found by** an independent tester (a model), on the real programs.

**Symptom.** The breaker-failure stage is refused as `bad_quality`. This is a regression: an earlier build of 0.6.0 trips it.

**Steps.** Lines AB and BC at 220 kV, over Sampled Values. 50 Hz, 40 km each, two cores, positions 5 ms late. Sources of 0.03 pu at A (X/R 10) and 0.02 pu at C (1.0212 pu, -8.4 degrees); an ungrounded load of 2.3 pu at B.
A b-c-ground fault of AB at B through 0.005 pu starts at 101.4 ms. Poles a and c open at B at 152 ms, pole b sticks, and A opens at 166.5 ms. With pole c stuck instead, the stage trips.

**Cause.** At the trip, 4 ms after the inception, `find_faulted_phases` evidently names only phase c. `BreakerMonitor::on_trip` then gives pole b no expiry, so its current is never confirmed.

**Open.** No fix has been tried.

**Test.** `KnownRefusalTest.EitherStuckPoleOfATwoPhaseFaultTripsTheFailureStage` is expected to fail. In its replay, 20 of 40 inception times over half a cycle leave one of the two poles refused.
