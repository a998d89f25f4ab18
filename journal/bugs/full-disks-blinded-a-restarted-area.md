# An area that restarted with full disks tripped nothing

**Found by:** an independent tester (a model).

**Symptom:** After a restart of all nodes with half of the substations' disks full, every node raised `orders_unknown` until space was freed.

**Cause:** Only a log that had been opened for writing, and committed, replayed its orders.

**Fix:** `ReadOnlyReplay` reads them from a snapshot while the disk fails. A missing, damaged or foreign log is not replayed.

**Cost:** The orders are held in memory until the disk recovers.

**Test:** `UnwritableLog`.
