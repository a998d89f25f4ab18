# A zone's query omitted trips after a move, or before a new id and name

**Found by** an independent tester (a model), on real processes. Release 0.7.0 has both.

| Symptom | Cause | Fix | Test in `catalog.CatalogTest` |
|---|---|---|---|
| With the files of a zone's former area, `wabp decisions --zone` read `complete` without the trips since the move | Only the time before a zone's arrival was a gap | The time after its release is one too, unless a queried area has the zone or a successor | `TheTimeAfterAZoneLeftForAnUnreadAreaIsAGapOfThatZone` |
| After a line got a new id and then a new name, that name listed no earlier trip, and no gap | Names were matched, and predecessors ignored | A name also selects the zones that its zone has replaced | `ANameSelectsTheZonesThatItsZoneHasReplaced` |

A predecessor that remains beside its successor, as in the split of a bus, is not selected, because its later rows are of other plant. With `--from`, the time before the split is a gap.
