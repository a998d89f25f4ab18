# A test took two epochs of one master for two holders

**Found by** `NeverGiveTwoHoldersWithWatchdogs` with other values of `--gtest_random_seed`: 10 of 120 histories with the values 1 to 3.

**Cause.** The oracle was wrong. A peer grant permits every epoch of the grantee above a floor. When the grantee takes a second epoch under one grant, a substation
permits both. Only that master can command, so P5 holds; `spec/peer_grant.pml` also orders epochs only between masters.

**Fix.** `TestArea` counts the two as the later one, but only while a peer grant covers the present and the other master has started no epoch since the first.
It now also checks each release of a staged decision: no node may regard the other master as the holder, and that master may have used no higher epoch.

**Measured.** With the values 100 to 139, all 1,600 histories pass, and so do 1,600 of `NeverGiveTwoHoldersAroundPeerGrants`. The two oracles were not compared on mutants. The product is unchanged.

**Test.** `WatchdogHistories.SecondEpochUnderOnePeerGrantIsNoSecondHolder` has four histories that failed.
