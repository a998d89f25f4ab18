# The history had short gaps on hosts that stall

**Found by** the checker, in the [trial of leases](../leases-on-real-machines.md) on 32 machines. Release 0.7.0 has it too.

**Symptom.** The checker reported P4: "the history has a gap for a substation, although a node could cover it". The gaps lasted 4 to 505 ms, in ten of 59 runs. No fault was unreported.

I listed the coverage, refusals and kills around twelve of the gaps, and reproduced two causes in simulation.

| Gaps | Cause | Fix | Test in `simulation.HistoryClock` |
|---|---|---|---|
| 8 | One master had refused a zone of the substation in the last second, mostly just after its own start. The substation therefore left its next pickup to that master's log. The master was killed 0.2 to 0.7 s later, before its next periodic entry, and the other had lost the frames | For that second, a master logs that substation's interval every 100 ms. By their times, seven of the eight would have been covered | `PickupThatASubstationLeftToACrashingStandbyIsNoGap` |
| 3 | After a stall, frames arrive late. A master covers them only from their arrival, but confirmed pickups from their first tick, so the substation neither refused nor covered that time | The confirmation starts where the coverage does | `PickupWhoseFramesArriveLateAfterALossIsNoGap` |
| 1 | The substation's feed had stalled, and the gap was 5 ms longer than the checker allows. Probably the second cause | | |

The causes of the real gaps are inferred from the logs, which have no heartbeats. No run on real machines has followed the fix.

**Wrong guess.** The first suspicion was that both masters had lacked the frames.

| Rejected on paper | Why |
|---|---|
| Full entries every 100 ms | Ten times the growth, of 1.2 KB each. These have about 100 bytes, and only follow a refusal |
| Start the confirmation at the last unmeasured tick too | One unmeasured bus section would turn every pickup of the others into a refusal |

**Cost.** A pickup in the first late frames after a loss is now the substation's refusal instead of a gap. Up to twelve more entries for each substation of a refused zone.

**What remains.** A master needs 250 ms for the frames to settle. If it crashes within about 0.4 s of such a pickup, no log can vouch for that time, and the gap is right.
The checker now accepts a gap only if the logs and events show all three: that master's recent refusal, its crash within 0.5 s, and the other's `missing_frames` for that substation. `checker.CoverageCheck.GapOfAMasterWithoutFramesNeedsItsPeersReportAndCrash` removes each in turn.

## Two related leads

- **Rollouts left gaps of up to 8.5 s.** A rerun of that seed showed it: the checker reports 8.8 s for a substation that was not a tie substation of that area meanwhile. It judges by the run's first files, and the client had replaced them.
  `wabp decisions` shows no such gap. Its longest lasted 1.06 s, while the nodes restarted with new files.
- **A quiet interval may cover a gradual fault at a substation that is cut off.** Not shown: a fault that grows to 1 pu in 4 s and then ends at once has a refusal or a gap (`area.GradualFaultCoverageTest`). One that also fades slowly within the cut was not tried, and no node could see it.
