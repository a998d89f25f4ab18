# One delay spike made host losses late for minutes

**Found by** an independent tester (a model).

**Symptom.** After one spike of 250 ms the lease stayed at 32 ms. After five stalls of 150 ms it was still at its maximum 130 s later.

**Cause.** A rise of the round trip counts down for as long as it is high, so it filled a new episode every 50 ms. The tail had no cap, and each doubling above 13 ms added a minute of decay.

**Fix.** A rise of over half an episode does not count: no lease outlasts it. The decay starts from at most the tail that gives the longest lease.
Stretching the episode to twice its peak was the alternative, but that would also have merged real repeated stalls.

**Result.** The lease was 8.7 ms instead of 30 at 130 s after the stalls. The estimate has since become [the largest of the last 8 s](../speculative-handover.md#the-estimator-kept), which needs no cap. Only the lease's length changes, which `spec/grants.pml` already lets vary in each round.

The tester's script for the stalls is now invalid, because it expects a long lease 6 s after them. A copy that reads it after 3.2 s and kills the host after 10 s passes, and fails with 0.7.0.

**Tests.** `DelaySpike.{OneSpikeOfAnyHeightAndLengthLeavesTheLeaseShort, LongStallsLengthenTheLeaseForUnderTenSeconds}`.
