# A loaded line's stuck breaker had no row when its fault changed phases

- **Found by:** the mixed campaign, seed 16000173.
- **Symptom:** A line tripped for phase A. Its fault moved to B and C, and lasted 493 ms through a stuck breaker. The stage was neither tripped nor refused.
- **Cause:** The two poles fed 4.5 pu at a voltage of 0.6 pu, and the load estimate was 3 pu. An untripped pole counted only above twice the load, or [under 0.5 pu](evolving-fault-hid-a-stuck-breaker.md).
- **Fix:** It also counts under 0.7 pu while the bus feeds the line, which is the test for a [weak infeed](weak-infeed-hid-a-stuck-breaker.md). The stage is refused as `bad_quality`.
- **Test:** `BreakerMonitorTest.UntrippedPoleThatFeedsTheLineAtAnUndervoltageIsSuspected`.
- **Cost:** A fault beyond the line during a single-pole dead time gives the same local readings, and so the same refusal.
- **Limit:** Above 0.7 pu, under twice the load and with no current in the tripped pole, the readings are those of an ordinary single-pole clearing on a weak grid.
