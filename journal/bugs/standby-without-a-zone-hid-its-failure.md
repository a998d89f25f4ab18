# A standby without a zone hid that zone's failed path

**Found by:** an independent tester (a model), from reading.

**Symptom:** While only the holder had a new zone, the status omitted the zone's missing frames.

**Cause:** A path's failure counted only if the standby listed the zone too.

**Fix:** It also counts if the standby lacks the zone.

**Test:** `ProtectedStatus.StandbyThatLacksAZoneMakesUpForNoPathOfIt`.
