# The watchdog revokes a short stall in favor of a standby that has just failed

**Found by** an independent tester (a model), on real processes.

**Symptom.** A second fault begins 70 ms after a first. The standby is cut off 18 ms before it. The holder's process stalls for 10 ms and resumes 2 ms before it.
The holder is alive and connected, but abstains for 40 ms, so the fault is reported late. With stall-tolerant timers, 30 of 30 faults were late, and none
if the watchdog stalled too. With the default timers and `grant_margin_ms = 3`, 6 of 20 were late.

**Cause.** `can_peer_take_over_` in `MasterAuthority` rests on `peer_answering_until` (300 ms) and the witnesses' reports of the peer's bids, so it
stays true for a time after the peer has failed. The resumed master cannot end a grant that its peer never used.

It also compares only counts of substations. In the tester's simulation, with each master cut from a different substation, a stall of 4 ms moved authority to the
master that lacked an end of the faulted line. The trip took about 20 ms from the first evidence instead of 7.

**Open.** No fix was tried. `KnownMisses.WatchdogRevokesInFavorOfAFailedStandby` is the expected failure: with the default timers and a stall of 4 ms,
the area has no holder for 46 ms. The comparison of counts has no test.
