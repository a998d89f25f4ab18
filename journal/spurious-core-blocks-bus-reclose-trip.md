# A spurious current in one core blocks the trip of a reclosed bus

**Found by** an independent tester (a model), on the real programs.

**Symptom.** The reclose onto a bus fault is refused as `window_closed`. This is a regression: an earlier build of 0.6.0 trips it.

**Steps.** Lines AB and BC at 220 kV, over Sampled Values. 60 Hz, 40 km each, two cores, positions 5 ms late. Sources of 0.02 pu at A (1.02 pu, -3.6 degrees) and 0.015 pu at C; a load of 0.3 pu at B.
From -200 ms, the second core of AB at A reads a spurious 10 pu at 333 degrees in all phases. A ground fault of bus A through 0.02 pu starts at 107.1 ms and trips; the feeder opens at 155.8 ms and AB at 168.2 ms.
The feeder recloses from 486 to 586 ms. With a spurious 2 pu, or none, that trips.

**Cause.** Probable, not bisected: the sound core reads less than the spurious one, so `CtMonitor` finds them ambiguous and excludes neither. `may_core_hide_fault` then keeps the first verdict while the bus is dead.

**Open.** No fix has been tried.

**Test.** `KnownRefusalTest.RecloseOntoABusFaultTripsWithASpuriousCurrentInOneCore` is expected to fail. Its replay has 50 Hz and uncoupled phases, and gives the same refusal with a spurious 20 pu at 153 degrees. With 10 pu it trips.
