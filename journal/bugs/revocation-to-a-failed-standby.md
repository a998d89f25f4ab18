# The watchdog revokes a short stall in favor of a standby that has just failed

**Found by** an independent tester (a model), on real processes.

**Symptom.** A second fault begins 70 ms after a first. The standby is cut off 18 ms before it. The holder's process stalls for 10 ms and resumes 2 ms before it.
The holder is alive and connected, but abstains for 40 ms, so the fault is reported late. With stall-tolerant timers, 30 of 30 faults were late, and none
if the watchdog stalled too. With the default timers and `grant_margin_ms = 3`, 6 of 20 were late.

**Cause.** `can_peer_take_over_` in `MasterAuthority` rested on `peer_answering_until` (300 ms) and the witnesses' reports of the peer's bids, so it
stayed true for a time after the peer has failed. The resumed master could not end a grant that its peer never used.

It also compared only counts of substations. In the tester's simulation, with each master cut from a different substation, a stall of 4 ms moved authority to the
master that lacked an end of the faulted line. The trip took about 20 ms from the first evidence instead of 7.

**Fix.** Three rules; see [authority](../../docs/internals/authority.md#watchdog).

- The masters exchange probes, and the watchdog revokes no stall beside a silent peer. That takes one path plus 5 ms, instead of two paths plus 20 ms.
- After a stall, the watchdog grants its 40 ms in steps, and a resumed master whose peer is silent truncates the grant. Every step lies in the fixed interval,
  so a restarted master's quarantine still covers it. A master that hears its peer does not truncate, because both would then compete for the witnesses.
- The peer must reach each substation that the holder reaches, not only as many.

Spin finds no error in `spec/peer_grant.pml` with these steps (38.5 million states), nor under clock error with one epoch (31.0 million) or without a restart (47.8 million). Clock error
with both exceeds its 8 GB. It finds two holders with `SKIP_TRUNCATION_FLAG` and `SKIP_TRUNCATION_WAIT`.

A first version added `failure_timeout_ms` to the probes' timeout and 4 ms to the least path delay. With stall-tolerant timers, the tester's faults stayed late.

**What remains.** If the standby fails less than one path delay plus 5 ms before the stall, the holder cannot know. A standby that only cannot send gives the same silence and uses the grant
(`StandbyThatUsesATruncatedGrantIsNoSecondHolder`), so no exclusive rule can withdraw the steps already sent. The area then has no holder for the stall, plus at most three
path delays and 2 ms from when the resumed master notices the silence: 22 ms in the tester's case. Expected to fail: `KnownLateTrips.HolderStallsAsItsStandbyFails`.

**Cost.** 500 datagrams a second in each direction between the masters, and about 30 grants instead of 4 to each substation after a stall.

**Tests.** `PeerGrant.HolderStallsBrieflyBesideAFailedStandby`; `WatchdogHandover.HolderKeepsItsEpochThroughAStallOnceTheStandbyIsSilent`, `ResumedHolderTruncatesTheGrantToASilentStandby`
and `BriefStallMovesNoAuthorityToAPeerThatLacksAnotherSubstation`; `WatchdogPolicy.Extends*`; `WatchdogPageTest.Truncation*`.

Other seeds of `NeverGiveTwoHoldersWithWatchdogs` showed [an error of its oracle](two-epochs-under-one-peer-grant.md).
