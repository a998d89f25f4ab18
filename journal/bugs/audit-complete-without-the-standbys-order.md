# The audit read complete over an order of a master that was cut from its peer

**Found by** an independent tester (a model), on real processes.

**Symptom.** With the masters cut from each other, the standby accepted a trip test and then lost its disk. `wabp audit` had no order and no gap. So it was for the holder's order under a one-way cut.

**Cause.** A holder counted as knowing every order, although a running standby accepts orders too. A standby counted as following its peer's log on any message of that log, even if its own requests were lost.

**Fix.** A master covers no orders while it is cut from a peer that the witnesses hear. That alone would make every cut a permanent gap, so the interval resumes 1 s after the cut if the peer's log has kept its incarnation.
A second tester broke the first version of that twice: a new holder resumed although its failed disk had merged nothing, and a paused master heard the new incarnation before it noticed its lapse.
The log must now work for that second, and the incarnation is compared with the one from before the lapse.

**Cost.** The audit is incomplete during such a cut, and stays so if the peer restarts meanwhile, even with its disk. The cut is noticed after 0.8 s, so an order of its first 0.5 s can still be covered.
A standby that reaches neither its peer nor the witnesses looks dead, and one with a failed disk syncs nothing, so the holder still covered their trip tests. A test now
[runs only after its order is stored](../audit-entries-stored-before-a-test-runs.md) at other nodes.

**Tests.** `OrderCoverageTest.HolderThatIsCutFromItsPeerDoesNotCoverALostOrder`, `StandbyWhoseRequestsAreLost*`, `NewHolderThatCannotMerge*` and `PausedStandbyThatHearsTheNewLogFirst*`; `CutAndLaterLossOfOneMasterLeaveNoGap` for the ordinary case.
