# One lost GOOSE repetition cancelled the breaker-failure timer

- **Found by:** an independent tester (a model), on real processes.
- **Steps:** The trip delay is 200 ms, and a line faults with a stuck breaker. Two relays assert their inputs and repeat after 2, 4, 8, 16 and 32 ms, with a time allowed to live of twice the next interval. One relay's message with `sqNum` 3 is lost.
- **Symptom:** The stage tripped 306 ms after the inputs instead of 122. A stall of a few milliseconds during a burst of messages could do the same without a loss.
- **Cause:** The subscription expired for 8 ms. `TripInputMonitor` took an invalid input for one that had fallen, and needed a valid false before it counted it again.
- **Fix:** An invalid input keeps its edge, and suspends the wait. The timer starts only in a tick in which both inputs are valid and asserted, and still counts from the second edge. An input that returns false, or stays invalid for the whole timeout, starts nothing.
- **Rejected:** Requiring an unchanged `stNum`. Any other entry of the data set changes it too. It also adds no security: a fall and a rise within the expiry leave the first edge a real trip, and the pole must have conducted ever since.
- **Limit:** An input that rises while it is invalid has no edge, as before.
- **Cost:** A reload waits for up to 2 s after a trip whose inputs became invalid while asserted.
- **Tests:** `FailureInitiation.ExpiryOfAnAssertedInputSuspendsTheWait` and `.InputThatStaysInvalidOrReturnsFalseStartsNoTimer`.
