# A gap of 2 ms in the samples left a bolted three-phase fault untripped

**Found by** an independent tester (a model). Two lost frames at one end, or another bay's bad quality, from 20 ms before the inception until the trip
was due, made the line read `alignment_unverified` for as long as the fault lasted. A breaker-failure stage came 84 ms late, because its timer waits for the same proof.

**Cause.** A [step of a merging unit's clock](../merging-unit-steps.md) shows as a gap, so any invalid record expired the voltage angles of all checkpoints.
A bolted three-phase fault leaves no voltage for a new angle, and without one its currents equal a through current that is half a cycle late.

| Option | Result |
|---|---|
| Expire the angles only with a gap in the terminal's own currents | Used in a station with several units. It covers the voltage stream and other bays, but not a gap of both cores |
| Keep them unless `StreamClockMonitor` distrusts the stream | Rejected by reasoning: it sees only forward steps. A backward step inside a loss raises the delay, as a queue does |
| Keep them once a sample after the gap has arrived with the earlier delay, within 0.2 ms | Used. Until then they are expired as before, and they return with the proof |

The source reports `Measurement::clocks_continuous_since`. A step of the host's clock, which the delays cannot show if the units step too, still expires the angles for good.
With the proof forced to true, a step of 5 ms inside the gap tripped the healthy line in 6 of 15 replays.

**Limits.** A forward step passes for a loss while a queue holds every sample of a whole cycle back by the step's size. A unit that has drifted over 0.2 ms behind
within two seconds gives no proof.

**Cost.** None in trips. After the gap the fault trips once the estimator's window is full again: the tester's stage began 139 ms after the trip inputs instead of 204, and 121 without a gap.

**Tests.** `SampleGapTest`, and `StreamClockMonitorTest.ProvesContinuityAcrossALossOnlyIfTheDelayIsUnchanged` and `StepThatUndoesADriftEndsTheContinuity`.
