# The ids of refusals that an earlier release listed did not resolve

**Found by** a developer (a model), who compared the rows of old logs before a release.

**Symptom.** After an upgrade, `wabp explain` could not find a refusal whose id an operator had noted.

**Cause.** Queries omit a refusal that coverage supersedes, and turn one of release 0.4.0 that reports an outage into a gap. The search for an id omitted them too.

**Fix.** The search keeps every refusal of the requested window. The list still omits them.

Each release wrote the logs of one simulated storm with cuts, a restart and paths of 2 Mbit/s:

| Release | Its rows | No longer a row's id | Of those, not resolved |
|---|---|---|---|
| 0.4.0 | 413 | 202 | 0; 16 until the outages were kept too |
| 0.5.0 | 291 | 176 | 0 |
| 0.6.0 | 316 | 173 | 0 |
| 0.7.0 | 151 | 17 | 0 |

**Remains.** Up to release 0.6.0, a substation with a wrong clock could date a `no_holder` refusal into covered time. Its entry is the same as that of a needless refusal, so the list omits it even if it was a fault's only report. Its id resolves.

**Tests.** `HistoryGaps.OutageRefusalsOfEarlierReleasesAreGaps` and `MasterWithoutFrames.IdOfASupersededRefusalResolves`.
