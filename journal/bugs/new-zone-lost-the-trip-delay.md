# A line added to a plan of delayed zones got no trip delay

**Found by** an independent tester (a model), on a pilot grid whose zones all waited 100 ms for main protection.

**Symptom.** A revision added a line with a delay of 0 and said nothing. That zone would have raced its main protection.

**Cause.** A delay could only be a zone's override, so a plan had no place for "every zone".

**Fix.** The plan stores a default (`--trip-delay-ms`, `protection` in plan.json, `[protection]` in a scenario). An override no longer
repeats a delay that equals the default. Otherwise a zone with only another pickup would have kept its old delay when the default changed.
Breaker-failure zones get none: they have a timer of their own. The summary always prints the default.

A plan of 0.6.0 has no default, and its revision must choose:

| Option | Verdict |
|---|---|
| Infer the most common delay | Rejected: it guesses a protection setting, and 0.6.0 may already have added undelayed zones |
| Ask if any zone has a delay | Rejected: one override is the documented use, and every such plan would stop at its next revision |
| Ask if all zones have one | Rejected: it misses a plan that delays only its lines, or only those of 400 kV |
| Ask if at least half have one, among the zones of that kind and voltage, of that kind, or of all | Chosen |

"No default" and "0" are stored differently, so the question is asked once.

**Cost.** Such a revision needs one more option. The answer also changes existing zones that have no delay of their own; the message says so, and the change report lists each.
Where under half of the comparable zones have a delay, a new zone gets 0 without a question.

**Tests.** `DefaultTripDelay.*` and `ScenarioReader.TheTripDelayAppliesToEachFirstStage`.
