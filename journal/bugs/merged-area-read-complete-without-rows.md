# After a merge, a master's host answered `complete` without the removed area's rows

- **Found by** an independent tester (a model). Release 0.7.0 has it too.
- **Symptom** (3 of 3 runs): a zone trips, and its area is merged into another. With a master's own files or its HTTP API, `wabp decisions` had neither the row nor a gap, and `wabp audit` lacked that area's orders. Both read `complete`.
- **Cause:** only a `retired/` directory beside the queried files, or a second area among the sources, showed that a zone had been elsewhere.
- **Fix:** a zone's `former_areas` show it. If one of them is no source, each time in which no source had the zone is a gap. That holds after any move, and after the zone's later removal.
- **A second case,** from another tester: a line that gets a new id in the merge names only its own area. A moved zone now also has that gap if no source's catalog has had one of its predecessors.
- **Cost:** one area's answer without `--from` stays incomplete after it has gained a zone. An event report ignores the zones that came later.
- **Tests:** `catalog.CatalogTest.TheTimeBeforeAZone*`.
