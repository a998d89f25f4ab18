# Alternate settings that were adopted one zone at a time gave a false mismatch

- **Found by** an independent tester (a model).
- **Showed as** `config_mismatch` for all zones of a substation, and a failed trip test, although it had every setting that the masters used.
- **Cause:** the heartbeat had one digest of all settings and one of all alternate settings. A mixture matched neither.
- **Fix:** the heartbeat also lists both hashes of each zone with different alternate settings, and the master substitutes those that it uses.
- **Cost:** 12 bytes a heartbeat for each such zone. The list first held 48 zones, and now has [pages](../fixed-capacities.md) of 24.
- **Test:** `ProtectedStatus.AlternateSettingsMayBeAdoptedOneZoneAtATime`.
