# Zones without a master read protected

**Found by:** an independent tester (a model).

**Symptom:** After a merge of areas was planned and the removed masters were stopped, the remaining area read `protected`. Half of its zones could not trip.

**Cause:** The status judged only the zones of the running masters.

**Fix:** A master lists its zones' ids, and each other zone of the given files is unprotected as `not_rolled_out`.

**Cost:** An area reads `degraded` from a revision that gives it a zone until its masters have the new files.

**Test:** `ProtectedStatusTest.ZoneThatTheRunningMastersLackIsUnprotected`.
