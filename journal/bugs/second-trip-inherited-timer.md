# A breaker's second trip inherited the first one's timer

- **Found by:** an independent tester (a model), on real processes with Sampled Values.
- **Symptom:** A bus tripped 94 ms after a single-pole trip of one of its lines. That line's breaker "failed" 26 ms later.
- **Cause:** The second trip added two poles to the running timer, and kept its expiry.
- **Fix:** [Each pole has its own expiry](staggered-reclose-tripped-bus.md), from the first trip that includes it.
- **Test:** `BreakerMonitorTest.PolesThatASecondTripAddsGetTheWholeTimeout`. The tester's script passes.
- **Cost:** None: a stuck pole of the first trip keeps its expiry.
