# With a trip delay, a fault that only the coupler fed tripped 55 ms late

- **Found by:** an independent tester (a model), on real processes. It came with [episodes](../fault-episodes.md): 0.7.0 trips after 105 ms.
- **Steps:** A busbar of a double busbar faults, and its coupler sticks, or its bays are open already. The trip delay is 100 ms.
- **Symptom:** A trip after 159 ms, or `refused bad_quality` if other relays ended the fault after 133 ms.
- **Cause:** The timer holds a trip while the current of the selected bays falls. The coupler is no terminal of the zone, so that current was noise, which kept falling by 8%.
- **Fix:** The timer's current is at least a tenth of the zone's differential. It then follows the whole fault once the bays carry none of it. The trips come after 104 and 106 ms.
- **Rejected:** A fixed floor at the pickup, which would not show the coupler's interruption, and so trip on the decaying phasor of a cleared fault.
- **Test:** `DelayedBus.FaultThatOnlyTheCouplerFeedsTripsAfterTheDelay`.
