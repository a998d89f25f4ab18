# A weak fault just after a line's far end opens has no row

**Found by** an independent tester (a model), on the real programs.

**Symptom.** The fault has neither a trip nor a refusal, and the history reads complete.

**Steps.** Lines AB and BC at 220 kV, over Sampled Values. 50 Hz, two cores, no positions, no load, and a source of 0.03 pu (X/R 10) at A. AB has 250 km, reactors of 11 Mvar and no declared charging; BC has 40 km.
AB opens at B at 160 ms. A ground fault of AB through 1 pu starts at 210 ms, and A opens at 280 ms. If B stays closed, the fault has a row. If the fault stays, a row starts 90 ms late.

**Cause.** The fault is under the bound for unknown charging. Probably `measure_mismatch` finds no normal checkpoint after the opening.

**Open.** No fix has been tried.

Expected-failure test: `FaultUnderChargingBoundTest.FaultAfterTheFarEndOpensIsReported`. Its fault resistance is 1.5 pu,
because its uncoupled network gives a refusal at 1 pu. There the fault has no row even if it lasts 300 ms.
