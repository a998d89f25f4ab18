# The standby's restart made the holder refuse a delayed fault

- **Found by:** an independent tester (a model), on real processes. 0.7.0 has it too.
- **Steps:** With a trip delay of 100 ms, two lines fault 100 ms apart, and the standby restarts 10 ms after the second.
- **Symptom:** The holder, which had every frame, refused the second as `window_closed`. A standby that stayed down cost nothing.
- **Cause:** A master that starts, or has a clock fault, knows nothing of its past, and announces the refusals that a holder may have made. The holder believed that, although it assumes less of a peer that sends no notice at all.
- **Fix:** The holder limits its peer's bound to that assumption: a standby's deferred refusals, and a holder's until its own leader term began.
- **Rejected:** Subtracting the trip delay from a holder's bound as well. During a rollout the peer may have a shorter one.
- **Test:** `RestartedStandby.CostsTheHolderNoTripOfOverlappingFaults`.
