# An end fault just after the breaker had opened tripped the line

- **Found by:** an independent tester (a model), on real processes. 0.7.0 has it too.
- **Steps:** A loaded breaker opens. Within 40 ms, the conductor between it and its CT, on the bus's side, flashes over.
- **Symptom:** The healthy line's far end tripped.
- **Cause:** The veto needed a checkpoint without current. Checkpoints are 32 ms apart and follow a 20 ms filter, so the load before the opening counted as proof that the breaker was closed.
  In the first cycle, the far end's phasor also still held that load, which read as its own infeed.
- **Fix:** The substation finds each pause in the tick currents, and [reports it](../end-faults-without-a-position.md). For a cycle after it, the other ends must exceed the interrupted load.
- **Tests:** `PositionFault.EndFaultJustAfterTheOpeningSparesTheFarEnd`, with a prompt and a late position.
