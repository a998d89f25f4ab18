# The export of one zone decoded every row twice

**Found by** an independent tester (a model): `wabp decisions --zone --csv` took 10 s for 843 of 100,000 rows.

**Cause.** The zone was compared only after each row had been decoded, merged, grouped and summarized. CSV does that twice, because each row states the completeness, which only a whole pass establishes.

| Option | Result |
|---|---|
| Read only the zone's keys from the index | Not built. Logs of releases up to 0.4.0 hold outages as refusals of any zone, and a damaged record of another zone would no longer fail the query |
| The page reader omits other zones' entries except refusals, after checking their hash | Chosen. Remote masters then send only those, too |

Dead-station zones are always read, since their rows include other zones' refusals. The first pass of an unlimited CSV export selects no zone at all.

Two local logs of 100,000 decisions each (`write_history`, 120 substations), alternately on a loaded machine, with identical output:

| | Before | After |
|---|---|---|
| One zone, 491 rows | 7.4, 7.1, 8.0 s | 1.5, 1.5, 1.8 s |
| All zones, until the first row (one run) | 3.3 s | 1.1 s |
| All zones, whole (one run) | 9.5 s | 6.5 s |

What remains for one zone is four scans of 600,000 records, at 0.6 us each.

**Test.** `HistoryRows.SelectedZoneHasItsRowsAndAllOutagesWithoutTheOtherDecisions`.
