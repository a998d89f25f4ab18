# A successful reclose tripped a bus as a breaker failure

- **Found by:** an independent tester (a model), on real processes with Sampled Values.
- **Symptom:** Without position inputs, a radial line's reclose onto load tripped the bus at its load end 4 ms later.
- **Cause:** With a closed position and a bus under 0.9 pu, a breaker without current kept its timer, because another fault might have
  taken that current. The first load current expired it.
- **Fix:** Only a voltage under 0.7 pu keeps the timer. After a pause of over 80 ms, the current must also be a fault's and flow into the
  tripped zone. Restarting the whole timeout for every zone was rejected: a stuck line breaker would often be cleared by remote relays first.
  The first form of this fix still tripped in 31 of 10,631 injected VT failures: a fuse that blows during the fault looks like a masking
  fault. So the voltage must also rise as the current returns.
- **Cost:** After such a pause the stage is 20 ms later (a whole timeout for a bus), and a fault current under twice the load counts as a
  new fault.
- **Tests:** `BreakerMonitorTest.LoadAfterTheDeadTimeOfADeadBusIsNoFailure` and `emt.plant_conditions`. In 24 cases of the new class
  `reclosing_without_positions` (seed 21001), those with a healthy trip fell from 6 to 0.
