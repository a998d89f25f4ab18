# Ordinary clearings by main protection read `refused`

**Found by** an independent tester (a model), with a trip delay of 100 ms on the station examples.

**Open.**

| Symptom | Cause (read) | Test (expected failure) |
|---|---|---|
| Most faults that main protection clears on a bus without a feeder read `refused contradictory_evidence` | The search for the onset applies the branch differential to the bays' checkpoints, whose charging compensation does not sum to zero | `simulation.MainClearance.FaultOfABusWithoutAFeederReadsClearedByMain` |
| About one single-pole dead time in four adds a row `refused contradictory_evidence` | The line stays picked up, so incomplete ticks extend the candidate, and a following one opens after the clearance | `simulation.MainClearance.SinglePoleDeadTimeAddsNoRefusal` |
| A healthy one-core bus is refused for 0.4 s after its line trips | Not traced | `simulation.KnownViolations.OneCoreBusHasNoRefusalLongAfterTheTripOfItsLine` |
