# A new bus section lost its bus's override

**Found by:** an independent tester (a model).

**Steps:** Override W0A with `trip_delay_ms` 200. Add W0B and a coupler, and move the line W4W0 there. Plan, deploy, and fault W0B for 100 ms.

**Symptom:** The planner exited with 0, and W0B tripped with 0 ms, without waiting for its main protection. 0.7.0 has this too.

**Cause:** `add_bus_pairs()` paired zones only by a common bus id, which a new section lacks. Blocks also follow the bays.

**Fix:** A bus zone that has only new buses inherits from the bus zones whose bays it takes, by the pairs that blocks use.

**Cost:** A new section that takes bays of two zones with different settings is refused, like any join.

**Test:** `DeviceIdentity.ANewSectionInheritsTheOverrideOfTheBusWhoseBayItTakes`. The revision oracle still expected the defaults there, which failed 3 of about 120 fresh sequences. It now expects the override.
