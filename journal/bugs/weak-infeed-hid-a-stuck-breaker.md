# A stuck breaker had no row when its weak infeed returned

- **Found by:** the mixed campaign, seed 9300098.
- **Symptom:** A line's fault lasted 492 ms through a stuck breaker, and the stage was neither decided nor refused.
- **Cause:** The breaker's current paused for 200 ms under an undervoltage, and returned with 0.95 pu. After such a pause, the timer took any current that was
  no overcurrent for the load after a reclose, and ended.
- **Fix:** A returned current is also suspected if a faulted pole has under 0.7 pu and the bus feeds the line with positive sequence. It is never confirmed,
  so the stage is refused as `bad_quality`. A first version without the positive sequence refused seven sound breakers in 3,005 random transient cases, and lost
  two trips, because a load feeds zero sequence into a reclose onto a ground fault.
- **Test:** `BreakerMonitorTest.WeakInfeedAfterALongPauseIsSuspectedOnlyWithUndervoltage`.
- **Cost:** None in those seven cases.
