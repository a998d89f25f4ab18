# A substation that fell silent during the trip delay gave a wrong reason

**Found by** an independent tester (a model).

**Symptom.** The refusal read `contradictory_evidence` or `no_holder`, and named no substation.

**Cause.** The fault's first ticks open the candidate with that reason, and missing frames never replace another.

**Fix.** A delayed zone's refusal is `missing_frames`, with their names, if substations sent no record from the end of the delay on.

**Cost.** None.

**Tests.** `ConsecutiveFaults.EndThatFallsSilentDuringTheDelayIsTheReasonOfTheRefusal`.
