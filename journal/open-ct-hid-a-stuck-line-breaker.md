# A one-core CT that opened hid its stuck breaker

- **Found by:** an independent tester (a model), on the daemons over Sampled Values.
- **Symptom:** A line tripped, one breaker was stuck, and its only core then read 0. The stage had no row; only the bus was refused.
- **Cause:** As [with two cores](open-core-hides-stuck-bus-breaker.md), the timer took the reading of 0 for an interruption.
- **Fix:** While the bus has a failed CT, the timer also suspects the current that the other CTs leave for the terminal, if that is an overcurrent or feeds an
  undervoltage. The stage is refused as `bad_quality`.
- **Test:** `PermanentFaultTest.StuckLineBreakerIsRefusedIfItsOnlyCoreOpens`.
- **Cost:** In 3,005 random transient cases, refused stages of sound breakers rose from 24 to 25.
