# A third trip input cancelled or restarted the breaker-failure timer

- **Found by:** an independent tester (a model), on real processes.
- **Steps:** The trip delay is 200 ms, and a line faults with a stuck breaker. Two inputs rise after 20 ms and stay. A third rises 5 ms later, for 50 ms.
- **Symptom:** The stage tripped 307 ms after the two inputs instead of 122, from wabp's own trip. A third input that rose 70 ms later and stayed gave 202 ms. So did any third input that became invalid, and inputs for each phase in an evolving fault.
- **Cause:** `FailureInitiator` followed one pair of edges for each breaker, the two latest. Any change of that pair ended the wait.
- **Fix:** Each edge that completes a pair adds an `Initiation` with its own proof of the fault, and the earlier ones keep running. One lasts while the input of its second edge stays asserted, with any earlier input that rose within the fault. The first to finish starts the timer; a later one cannot restart it. The timer still counts from the second of two edges, so one wrong input cannot advance it.
- **Rejected:** Following the two earliest edges, since an input that stuck before the fault would hide the others. Moving one wait from pair to pair: a new proof at that time delays the timer, and the old proof says nothing about a much later edge.
- **Cost:** Up to ten initiations in memory for each breaker of a zone. Nothing runs for them without a trip.
- **Tests:** `FailureInitiation.ThirdInputNeitherCancelsNorRestartsTheTimer`, `.TimerCountsFromTheSecondEdgeOfTheInputsThatRemain` and `.InputThatRoseBeforeTheFaultDoesNotReplaceAPulse`.
