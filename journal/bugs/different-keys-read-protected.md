# A line whose ends had different keys read protected

**Found by:** an independent tester (a model).

**Symptom:** The status listed nothing, and each end rejected the other's records at the fault.

**Cause:** The two substations use their key only in a command's evidence.

**Fix:** Heartbeats carry, in turn, a 31-bit hash of each key that a substation has for the others of its zones. The master compares them, and lists the zone as `key_mismatch`.
A direct probe was rejected, because the ends need no path to each other.

**Cost:** Up to 21 bytes a heartbeat, which is 3.4 kbit/s to each master.

**Test:** `ProtectedStatus.LineWhoseEndsHaveDifferentKeysIsUnprotected` and `LineIsProtectedInTheMiddleOfAKeyRotation`.
