# A stuck breaker beside a second bus fault had no row

- **Found by:** a developer (a model), in `stations` 8400074, and again in `station_failures` 31010142 and 31010257. 0.7.0 has it too.
- **Symptom:** A bus trips on time with a stuck breaker, and the neighboring bus gets a bolted fault before the timeout. The stage was neither decided nor refused.
- **Cause:** The second fault leaves the stuck pole 0.12 to 0.14 pu, which is measurable but under the detector of 2% of the CT's rating. The stage was postponed until the current returned, and other relays cleared both faults first.
- **Fix:** If a faulted pole reads closed and carries such a current for 15 ms after the timeout, the stage is refused once that current ends, or when the postponement does.
  Refusing at the timeout was rejected, because it would lose the trip of a current that returns.
- **Cost:** None in trips. The row has the time of that end, not of the timeout.
- **Tests:** `BreakerMonitorTest.ClosedBreakerThatAnotherFaultLeavesUnderTheDetectorIsSuspected`, `StationsCampaign.StuckBusBreakerBesideASecondBusFaultHasARow`.
