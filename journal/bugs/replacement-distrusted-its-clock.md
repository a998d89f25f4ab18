# A replacement distrusted a right clock

- **Found by** an independent tester (a model): with 20 ms more delay to the standby, 3 of 50 faults just after `--replace` did not trip.
- **Cause:** the new process inherits the trust but no reports. If the slow master's heartbeat came first, it alone was the majority.
- **Fix:** a replacement compares its clock only after 200 ms. A step still ends the trust at once.
- **Test:** `ClockBlameTest.ReplacementHearsBothMastersBeforeItJudgesItsClock`.
