# A trip whose output failed was sent after its window

**Found by** an independent tester (a model). The trip interface was down at the decision, and the first trip frame left 38 ms after the window.

**Cause.** `GooseTripDriver` kept the pulse set for all of `pulse_ms` after a failed send.

**Fix.** The driver gets the trip's deadline, and withdraws a pulse that no frame has carried by then. Clearing it at the first failed
send would lose trips that a retransmission delivers in time. The breaker-failure timer no longer starts after a failed send: once the link had
returned, it would have tripped the bus for a breaker that never got a signal.

That left a breaker that sticks after a retransmitted trip without a stage, as a reviewer (a model) pointed out. The executor now keeps the trip until its deadline, and
starts the timer once the driver reports that a frame has carried it. The row still reads `late`.

**Tests.** `UnsentTripTest` and `TripOutputFailureTimer`.
