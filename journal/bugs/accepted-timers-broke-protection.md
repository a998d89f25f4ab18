# Accepted timers tripped healthy zones, or left no holder

**Found by:** an independent tester (a model).

**Symptom:** With `breaker_failure_timeout_ms = 0.12`, each trip was followed by breaker-failure trips of healthy zones. With `bid_interval_ms = 10` or `clock_error_bound_ms = 4`, no master gained authority.

**Cause:** The validation checked only signs. In simulations of 4 to 16 substations, a bid interval of 4 to 6 ms tripped on time in 32 of 32 runs. In one area of 6, none from 7 ms on gave a holder, whatever the margin; which timeout the idle bids miss was not traced. The pairs of error bound and grant margin (2, 3), (2.5, 3), (5, 10) and (10, 30) tripped in 4 of 4 runs each, (20, 60) in 3, and (5, 6), (9, 10) and (14, 15) in none.

**Fix:** The breaker-failure timeout must be at least 60 ms, the bid interval at most 5 ms, and the error bound at most 5 ms and half of the margin plus 0.5 ms. A run on several machines raises the margin with the bound.

**Cost:** Files with such values are refused. From a bound of 1 ms on, the runs showed up to three handovers without a failure, and still tripped on time; that was not traced.

**Test:** `ConfigFile.BreakerFailureTimeoutMustOutlastTheOpeningOfABreaker` and `ConfigFile.AuthorityTimersThatLeaveNoHolderAreRejected`.
