# Outages of release 0.4.0, and that of its upgrade, read complete

- **Found by:** an independent tester (a model).
- **Symptom:** The outage of the upgrade had no gap. An outage under 0.4.0 had none if `--from` lay inside it.
- **Cause:** Time before the first coverage entry was never a gap, and an outage refusal was found only through its start.
- **Fix:** A query reads the log's entries from before its first catalog. They cover the time from the first to the last of them,
  less their outages.
- **Cost:** Each query scans that part of the log. The gap of the upgrade starts at the last entry of 0.4.0, which can be long
  before the stop.
- **Tests:** `UpgradeFromAReleaseWithoutCoverageIsAGap`, `OutageRefusalsOfEarlierReleasesAreGaps`.
