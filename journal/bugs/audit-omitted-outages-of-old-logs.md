# The audit had no gap for an outage under release 0.4.0

**Found by** an independent tester (a model), on real processes.

**Symptom.** All nodes were stopped for 8 s under 0.4.0. After the upgrade, `wabp decisions` had that gap, and `wabp audit` did not.

**Cause.** That release logged outages only for substations, and the audit asks for the masters'.

**Fix.** Such an outage is a gap of the audit too, because the log does not show whether the masters ran. An outage of the masters alone left no record in that release.

**Cost.** The audit also has a gap where only one substation was down under 0.4.0.

**Test.** `HistoryGaps.AuditTrailOfTheReleaseBeforeCoverageEntriesHasItsOutagesAsGaps`.
