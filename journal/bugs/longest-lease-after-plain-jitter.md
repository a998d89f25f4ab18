# Plain jitter gave the longest lease

**Found by** an independent tester (a model), before any release had it.

**Symptom.** With 3 ms of jitter the lease was 28.8 ms instead of 8.8, and 4 of 4 faults that began 8 ms after the loss of the holder's host tripped nothing.

**Cause.** A master requested the longest lease as soon as a host loss in mid-decision would be late. But each further millisecond of lease also loses the faults that follow a loss.

**Fix.** The longest lease also needs a recent delay of over twice the tail, which bounded jitter does not produce. All 4 faults now trip on time.

**Cost.** After five equal spikes of 5 ms, the test shows that the lease outlasts a cut of 12 ms, instead of 22. After a real burst, an earlier host loss still costs up to 20 ms more, for at most 8 s.

**Tests.** `DelaySpike.{BoundedJitterLeavesAnEarlierHostLossOnTime, EqualSpikesGiveALeaseOfOverTwiceTheirHeight, SpikesOfUnequalHeightsGiveTheLongestLease}`.
