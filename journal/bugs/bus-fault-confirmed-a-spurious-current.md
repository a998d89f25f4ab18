# A bus fault confirmed the spurious current of an open breaker

- **Found by:** a developer, while tracing refused stages of sound breakers.
- **Symptom:** A bus tripped, and one breaker was stuck. Another had opened, but one of its cores read a spurious 0.7 pu. Its stage tripped too.
- **Cause:** The bus's other CTs confirmed a current if their sum was at least the mismatch. In a bus fault that sum is the fault's current, so it confirmed any
  reading that lowered the mismatch.
- **Fix:** The terminal's own reading must exceed the mismatch too. A spurious current that is about the fault's and opposite to it still passed, as it gives
  the readings of a fault beyond a stuck breaker with an open core.
- **Second fix:** A reviewer (a model) showed that this twin needs two stuck breakers. After the trip of a bus, its sum no longer confirms a current that one of two valid cores lacks. That twin's stage is now refused.
  The test is `BreakerMonitorTest.RemainderOfATrippedBusConfirmsNoCurrentThatOneOfTwoCoresLacks`.
- **Test:** `PermanentFaultTest.BusFaultConfirmsNoSpuriousCurrentOfAnOpenBreaker`.
- **Cost:** None in 2,005 random transient cases: 182 stages tripped before and after.
