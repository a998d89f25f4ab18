# Fewer faults on time beside a slow standby

**Found by** the campaign: `holder_pause_slow_standby` and `holder_isolation_slow_standby` were 0.9 and 0.5 points worse than with 0.5.0.

**Cause.** The classes slow whichever master is the standby at the start of a cycle. The two versions return authority at different times, so they often slow different masters,
whose paths differ. Among 550 paired faults with a pause, all 13 differing outcomes were in such cycles, and none in the other 314.

**Measured** with one named master slowed and 800 paired faults: 24 misses with 0.5.0 and 22 with 0.6.0. Isolation was not compared.

**Open.** A path of 9 + 6 ms cannot meet the deadline. The product is unchanged.

**Test.** Expected to fail: `KnownLateTrips.HolderPausesBesideASlowStandby`.
