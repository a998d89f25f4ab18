# A healthy bus was refused after the trip of its line

**Found by** an independent tester (a model), with a trip delay of 100 ms on the station examples. [The other cases](ordinary-clearings-read-wrongly.md) were fixed first.

**Symptom.** A healthy one-core bus was refused as `window_closed` for 0.4 s after its line had tripped.

**Cause.** A bus with a suspect instrument never reads healthy. The tracker takes a zone that is not healthy after a reclose, while a terminal still reports a trip, for a fault that has returned.
That flag reports the trip of the terminal's branch, and says nothing about its bus.

**Fix.** That rule applies to lines and transformers only. A bus that recloses onto a fault has its own window or candidate from its mismatch.

**Test.** `FalseRefusalCampaign.OneCoreBusHasNoRefusalLongAfterTheTripOfItsLine`.

**Not reproduced,** and so without a test: a single-pole clearing during another fault is said to read `refused`. On the ring example of release 0.7.0, such a clearing of BEL-EAS
during a three-phase fault of DAL-FEN read `cleared_by_main`. Only that one case was tried.
