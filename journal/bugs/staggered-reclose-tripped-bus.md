# A staggered reclose tripped the second end's bus

- **Found by:** an independent tester (a model), on real processes with Sampled Values.
- **Symptom:** One end reclosed onto a permanent fault, and both were tripped. The other completed its closing stroke 66 ms later, and
  "failed" after conducting for 55 ms.
- **Cause:** The timeout counted from the trip, although the pole was open then.
- **Fix:** Each pole has its own expiry. A pole that had no current for 80 ms gets the whole timeout from its first current.
- **Test:** `BreakerMonitorTest.PoleThatClosesAfterItsTripGetsTheWholeTimeout`. The tester's script and its two variants pass.
- **Cost:** A stuck breaker whose current begins up to 80 ms after its trip fails that much later. A mixed campaign of 200 runs and 33,185
  faults (seed 58300000) had no violation.
