# A fault read `late` before its delayed trip

**Found by** an independent tester (a model), on real processes.

**Symptom.** Midway through a rolling change of `trip_delay_ms` from 0 to 250, each fault's row read `late` from 130 ms, and `on_time` once the holder had tripped.

**Cause.** The standby closed the window by its own settings, and took a substation's log of that time for proof that nothing was executed. The substation accepted the window for longer under its other settings.

**Fix.** If a target has alternate settings, a master waits for the longest possible trip delay before it logs an outcome other than an acceptance.

**Cost.** During such a change, `late` is proven 256 ms later.

**Test.** `RollingChange.StandbyWithAShorterTripDelayLogsNoLateOutcome`.
