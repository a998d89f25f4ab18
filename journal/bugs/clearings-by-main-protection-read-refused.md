# Ordinary clearings by main protection read `refused`

**Found by** an independent tester (a model), with a trip delay of 100 ms on the station examples.

[The other cases](ordinary-clearings-read-wrongly.md) are fixed.

**Open.**

| Symptom | Cause (read) | Test (expected failure) |
|---|---|---|
| A healthy one-core bus is refused for 0.4 s after its line trips | Not traced | `simulation.KnownViolations.OneCoreBusHasNoRefusalLongAfterTheTripOfItsLine` |
