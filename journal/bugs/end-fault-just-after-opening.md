# An end fault just after the breaker has opened trips the line

**Open.** 0.7.0 has it too.

- **Found by:** an independent tester (a model), on real processes.
- **Steps:** The loaded breaker "AB at B1" opens at 60 ms, and its position follows in 5 ms. At 100 ms, the conductor between it and its CT, on the bus's side, flashes over.
- **Symptom:** The healthy line's far end trips 33 ms after the inception, and the row is dated 27 ms before the fault. The trip does start the breaker-failure stage, which clears the fault.
- **Control:** If the breaker opened 1 s earlier, the fault is [refused](../unknown-positions.md), as expected. The simulator trips 10 and 25 ms after the opening, and refuses after 40 ms.
- **Cause (read):** `has_idle_checkpoint` needs a checkpoint without current. Checkpoints are 32 ms apart and follow a 20 ms filter, so the load before the opening counts as proof that the breaker is closed.
- **Constraint on a fix:** A restrike onto a line's fault has the same pause, and [must trip](open-position-blocks-a-radial-line.md).
- **Expected-failure test:** `PositionFault.EndFaultJustAfterTheOpeningSparesTheFarEnd`.
