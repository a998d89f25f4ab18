# A master with a failed disk erased a gap

- **Found by:** an independent tester (a model).
- **Symptom:** Beside a full or stalled disk, a substation's outage read `complete: true`.
- **Cause:** A query extends a running master's last stored coverage entry up to the time that the master reports. That time
  advanced when the next entry was queued.
- **Fix:** It advances only while the latest entries are synced.
- **Cost:** Covered time shows up to one sync and 25 ms later.
- **Tests:** `MasterWithAStalledDiskDoesNotExtendItsEntriesOverAnOutage`.
