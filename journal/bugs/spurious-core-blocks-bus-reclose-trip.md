# A spurious current in one core blocks the trip of a reclosed bus

**Found by** an independent tester (a model), on the real programs.

**Symptom.** The reclose onto a bus fault is refused as `window_closed`. This is a regression: an earlier build of 0.6.0 trips it.

**Steps.** Lines AB and BC at 220 kV, over Sampled Values. 60 Hz, 40 km each, two cores, positions 5 ms late. Sources of 0.02 pu at A (1.02 pu, -3.6 degrees) and 0.015 pu at C; a load of 0.3 pu at B.
From -200 ms, the second core of AB at A reads a spurious 10 pu at 333 degrees in all phases. A ground fault of bus A through 0.02 pu starts at 107.1 ms and trips; the feeder opens at 155.8 ms and AB at 168.2 ms.
The feeder recloses from 486 to 586 ms. With a spurious 2 pu, or none, that trips.

**Cause.** The spurious current has the angle of a resistive bus fault, so `CtMonitor` excludes neither core. `may_core_hide_fault` then kept the first verdict while the bus was dead.

**Fix.** A mismatch in one set no longer prolongs a tripped fault if it is over 96 ms older than that fault, the bus is dead, and every breaker reads open. A core that fails during the fault is treated as before, so its flashover is still reported.

**Limit.** Without position inputs, or on a bus that keeps a voltage, the fix does not apply.

**Cost.** Together with the other fixes for plant conditions, [no more transient cases were refused](long-or-large-pulse-tripped-its-zone.md#during-another-disturbance).

**Test.** `KnownRefusalTest.RecloseOntoABusFaultTripsWithASpuriousCurrentInOneCore` failed without the fix. Its replay has 50 Hz, uncoupled phases and a spurious 20 pu at 153 degrees.
