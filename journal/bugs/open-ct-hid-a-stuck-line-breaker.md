# A one-core CT that opened hid its stuck breaker

- **Found by:** an independent tester (a model), on the daemons over Sampled Values.
- **Symptom:** A line tripped, one breaker was stuck, and its only core then read 0. The stage had no row; only the bus was refused.
- **Cause:** As [with two cores](open-core-hides-stuck-bus-breaker.md), the timer took the reading of 0 for an interruption.
- **Fix:** With one core, the timer also suspects the current that the other CTs leave for the terminal. The stage is refused as `bad_quality`. A first version
  required a CT known to have failed, and an overcurrent or an undervoltage. It missed 3 stuck breakers in 5,000 random transient cases.
- **Test:** `PermanentFaultTest.StuckLineBreakerIsRefusedIfItsOnlyCoreOpens`.
- **Cost:** Another CT's error gives the same readings. In 2,005 random transient cases, refused stages of sound breakers rose from 16 to 21, and one
  reclose beside a failed CT lost its trip.
