# The loss of a trip input's first repetition hid its edge

- **Found by:** an independent tester (a model), on real processes. 0.7.0 has it too.
- **Steps:** A line faults with a stuck breaker and a trip delay of 200 ms. The first GOOSE message of each main relay lives for 2 ms, one relay's next message is lost, and the samples are 2 ms late.
- **Symptom:** The breaker-failure stage tripped after 316 ms instead of 120. A stall of 5 ms did the same.
- **Cause:** Changes applied from the tick of their arrival, but an expiry applied to every tick that had not been read yet. The tick of the rising edge read invalid, and [an input that rises while invalid](lost-repetition-cancelled-the-timer.md) has no edge.
- **Fix:** An expiry is a change like any other, at its own time. Only a backward clock step discards the earlier ones. Positions gain the same.
- **Cost:** None measured: the stage trips after 124 ms, with or without the loss.
- **Test:** `GoosePositionTest.ExpiryDuringAStallAppliesFromItsOwnTick`.
