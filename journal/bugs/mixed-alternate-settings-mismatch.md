# Alternate settings that were adopted one zone at a time gave a false mismatch

- **Found by** an independent tester (a model).
- **Showed as** `config_mismatch` for all zones of a substation, and a failed trip test, although it had every setting that the masters used.
- **Cause:** the heartbeat had one digest of all settings and one of all alternate settings. A mixture matched neither.
- **Fix:** the heartbeat also lists both hashes of each zone with different alternate settings, and the master substitutes those that it uses.
- **Cost:** 16 bytes a heartbeat for each such zone. Past 48 of them at one substation, a mixture can still read as a mismatch; trips are unaffected.
- **Test:** `ProtectedStatus.AlternateSettingsMayBeAdoptedOneZoneAtATime`.
