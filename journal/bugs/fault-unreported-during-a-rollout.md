# A fault in a zone that only the substation had was not reported

**Found by** an independent tester (a model). Between two stages of a rollout that moved a substation or renamed a line, a 16 pu fault had no
row and no gap, under `complete: true`.

**Cause.** A master's heartbeat confirmed the pickups of all of the substation's zones, and its log covered them, although it evaluates only
the zones of its own files.

**Fix.** The heartbeat carries the master's zone digest and, during a mismatch, a hash for each zone. The substation leaves a pickup only to a
master with that zone, and otherwise refuses it as `config_mismatch`. It also tells the master when those zones were quiet, and the master covers
only that time. Withholding every confirmation during a mismatch was simpler, but would refuse the unchanged zones at each external fault.

**Cost.** 10 bytes in a master's heartbeat, and 4 more for each zone during a mismatch; 1 byte in a substation's. If a shared and an unshared
zone pick up together, neither log has all reports, so that time is a gap beside its rows.

**Tests.** `UnsharedZoneTest` in tests/area/unshared_zone_test.cpp.
