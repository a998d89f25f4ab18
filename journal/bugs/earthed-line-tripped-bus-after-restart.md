# An earthed line tripped the bus after a restart

**Found by** an independent tester (a model). An earthed line carried a standing induced current, and its position arrived after the first samples.
An external ground fault then tripped the bus.

**Cause.** An unknown position counts as closed, and `BusCurrentCheck` kept a breaker closed for as long as its CT carried current.

**Fix.** That ends 500 ms after the position reads open, unless the current is needed to balance the bus.

**Cost.** A wrong open position of a lightly loaded breaker is believed after 500 ms. Until then, the induced current still counts.

**Test.** `BusCurrentCheck.StandingInducedCurrentDoesNotKeepAnOpenBreakerClosed`.
