# Concurrent trip tests failed on healthy paths

**Found by.** An independent tester (a model).

**How it showed.** Of four tests that ran at once, three reported `no_answer`.

**Cause.** A master kept one test, and a new one discarded it. A test that arrived after a later one was rejected.

**Fix.** A ring holds the latest 256 handovers and tests with their results. It also recognizes a replay, so they may
arrive in any sequence.

**Cost.** Up to 3 MB of reserved memory in a master of 120 substations.

**Test.** `OperatorOrderTest.ConcurrentTripTestsAllPassInAnySequenceAndNoneRunsTwice`.
