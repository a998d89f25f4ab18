# A weak end's reclose onto a cable fault has no row

**Found by** an independent tester (a model), on the real programs.

**Symptom.** The returning fault has neither a trip nor a refusal, and the history reads complete.

**Steps.** Lines AB and BC at 220 kV, over Sampled Values. 60 Hz, two cores, positions 5 ms late. AB is a cable of 50 km with declared charging and reactors of 54 Mvar; BC has 250 km and 13 Mvar.
Sources of 0.03 pu at A and 0.4 pu at C (1.0224 pu, -12.1 degrees, X/R 30); loads of 0.3, 0.3 and 0.8 pu. A bolted b-ground fault of AB at B starts at 85.1 ms and trips; A opens at 155.8 ms and B at 162.5 ms.
B recloses from 771 to 861 ms, with a differential of 1.5 pu. With a strong source at C and a short BC, that has a row. If the fault stays, a row starts after 130 to 150 ms.

**Cause.** The charging bound also applies to the reporting characteristic. The fallback, `has_active_mismatch`, needs active current and an end with a normal voltage. The lost voltage is not used.

**Open.** No fix has been tried.

Expected-failure test: `FaultUnderChargingBoundTest.WeakEndRecloseIsReported`, at 50 Hz with an equivalent source at B.
