# A small clock error bound caused false steps

**Found by:** an independent tester (a model).

**Symptom:** With `clock_error_bound_ms = 0.01`, right clocks were distrusted again and again.

**Cause:** The step threshold was 5 us, but the two clocks of a reading may be read 20 us apart.

**Fix:** The threshold is at least that duration.

**Cost:** A step under that duration is not detected.

**Test:** `ClockMonitorTest.ASmallErrorBoundTakesNoInterruptForAStep`.
