# A hand-edited zone ended both masters

**Found by:** an independent tester (a model).

**Symptom:** A bus zone of four terminals with a breaker in another substation ended both masters at its first fault.

**Cause:** A command holds three records from other substations, and validation had no such limit.

**Fix:** Validation rejects such a zone, a branch with over four terminals, and a breaker-failure zone with more than one.

**Cost:** A hand-edited file with such a zone no longer starts.

**Test:** `ConfigFile.AZoneWhoseEvidenceFitsNoCommandIsRejected`.
