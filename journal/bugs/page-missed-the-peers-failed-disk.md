# A master's own page missed its peer's failed disk

**Found by:** a reviewer (a model), by reading.

**Symptom:** It read `protected` while no decision became saved.

**Cause:** A master knew only its own alarms and its substations'.

**Fix:** The masters' notices carry the alarms of their logs. An area's summary uses them for a master that it has not queried.

**Cost:** 4 bytes in each notice.

**Test:** `ProtectedStatus.OneMasterAloneShowsItsPeersFailedDisk`.
