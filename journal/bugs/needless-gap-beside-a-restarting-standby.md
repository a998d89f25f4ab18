# A needless gap beside a standby that keeps restarting

**Found by** `WABP_FAILURE_SCOPE=host wabp campaign --class standby_crash --substations 10 40 --one-core-percent 0 --runs 60 --seed 8000000`: 6 runs, among them 8000007 and 8000018. 0.5.0 has 8.

**Symptom.** One substation has a gap of 5 to 87 ms, although it and the holder ran. Every fault was on time and reported, but the checker reports the gap under P4.

**Cause.** In the traced run, a burst of loss took over 55 ms of frames from the holder at the end of a pickup, and the standby crashed before it logged its coverage.
A heartbeat's quiet interval bridges lost frames, but began only at the close of the suspect's window, up to 90 ms after the pickup.

**Fix.** The quiet interval begins after the last picked-up tick. Heartbeats carry the previous interval until the window closes, as before. The traffic is unchanged.

**Measured.** 3 of the 60 runs still fail: 8000007, 8000041 and 8000059, with gaps of 5, 40 and 4 ms.

**Open.** If picked-up frames are lost too, no log covers them, so the gap must be shown. Not tried: sending them again. The checker is unchanged.

**Tests.** `HistoryClock.HolderCoversABriefLossOfFramesWhileItsStandbyRestarts`. Expected to fail: `HistoryClock.PickupThatOnlyACrashedStandbyReceivedIsAGap`.
