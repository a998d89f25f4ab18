# Ordinary clearings by main protection read `refused`

**Found by** an independent tester (a model), with a trip delay of 100 ms on the station examples.

[The other cases](ordinary-clearings-read-wrongly.md) are fixed.

**Open.**

| Symptom | Cause (read) | Test (expected failure) |
|---|---|---|
| A healthy one-core bus is refused for 0.4 s after its line trips | Not traced | `simulation.KnownViolations.OneCoreBusHasNoRefusalLongAfterTheTripOfItsLine` |

**Not reproduced,** and so without a test: a single-pole clearing during another fault is said to read `refused`. On the ring example of release 0.7.0, such a clearing of BEL-EAS
during a three-phase fault of DAL-FEN read `cleared_by_main`. Only that one case was tried.
