# A needless gap beside a standby that keeps restarting

**Found by** `WABP_FAILURE_SCOPE=host wabp campaign --class standby_crash --substations 10 40 --one-core-percent 0 --runs 60 --seed 8000000`: 6 runs, among them 8000007 and 8000018. 0.5.0 has 8.

**Symptom.** One substation has a gap of 5 to 87 ms, although it and the holder ran. Every fault was on time and reported, but the checker reports the gap under P4.

**Cause.** In the traced run, a burst of loss took over 55 ms of frames from the holder at the end of a pickup, and the standby crashed before it logged its coverage.
A heartbeat's quiet interval bridges lost frames, but began only at the close of the suspect's window, up to 90 ms after the pickup.

**Fix.** The quiet interval begins after the last picked-up tick. Heartbeats carry the previous interval until the window closes, as before. The traffic is unchanged.

**Measured.** 3 of the 60 runs still fail: 8000007, 8000041 and 8000059, with gaps of 5, 40 and 4 ms.

**Tests.** `HistoryClock.HolderCoversABriefLossOfFramesWhileItsStandbyRestarts`.

## If picked-up frames are lost too

**Found again** on 32 machines, with kills and seed 547: a gap of 108 ms for s0029 at 33.87 s. The primary's host was stalled for about a third of that time, and lost that substation's frames; its log refuses three of its zones as `missing_frames`.
The standby had started 0.4 s earlier and was killed 0.6 s later, before it logged any coverage of s0029. The substation logged none either, as it does once a master has confirmed a pickup. The gap was true to the logs. The checker cannot see a real loss that short, but it was right that a node could have covered the time.

**Cause.** A confirmation did not say whether the master had anything to report, so each one ended the substation's own coverage. Nearly all are for faults elsewhere.

**Fix.** `MasterHeartbeat::no_report_from` says from when the master has no report that the substation's log lacks. A confirmed pickup after that stays in the substation's own interval. The substation logs that interval once either master has missed frames and a pickup has followed.

| Rejected on paper | Why |
|---|---|
| Confirm only after the coverage is on disk | A crash before that turns the gap into refusals of healthy zones |
| Log coverage at once when the peer has lost frames | It still waits 250 ms for the frames to settle |
| Exempt such gaps in the checker | The gap would stay |

**Measured.** In `standby_crash`, 20 runs from seed 61000000 have no gap; 0.6.0 has two. The three seeds above pass too. The run on real machines cannot be repeated.

**What remains.** If the crashed master had refused a zone of that substation in the last second, or commanded one without its acceptance, only its log can cover that time, and the gap is right.
It was [narrowed later](needless-gaps-on-stalling-hosts.md), and the checker now knows it.

**Tests.** `HistoryClock.PickupThatOnlyACrashedStandbyReceivedIsNoGap`, which was expected to fail; the mutant `report_ends_own_coverage`.
