# A merged area's earlier history read complete

- **Found by:** an independent tester (a model).
- **Symptom:** After two areas were merged, a zone's earlier trip was missing from a complete answer.
- **Cause:** Gaps were sought only for the zones in the catalog of each time, and the logs in `retired/` are not read.
- **Fix:** If the deployment has a retired area, or a query names a zone and `--from`, the time in which no catalog has a selected
  zone is a gap.
- **Cost:** In those queries the time before a new line was built is a gap too.
- **Tests:** `ASubstationHasGapsOnlyWhileItHadZones`.
