# A weak fault just after a line's far end opened had no row

**Found by** an independent tester (a model), on the real programs.

**Symptom.** A line of 250 km without declared charging opened at its far end. A ground fault of 1 pu followed 50 ms later, for 70 ms. It had neither a trip nor a refusal, and the history read complete.

The fault is under the bound for unknown charging, so only its active current reports it. Random cases showed three causes:

| Cause | Fix |
|---|---|
| Without a position input, the dead far bus makes its checkpoints inconclusive, and `measure_mismatch` rejected them | It accepts one that has no current |
| From 85% of the tripping characteristic, the periodic check left the fault to the fault rule. Under a large bound, that rule reports only from nearly 100% | It leaves only a fault over 100% |
| The opening raises the error bound, and so the tolerance of the voltage angle, to over 10 degrees | Up to 30 degrees are accepted, with a threshold that rises in proportion |

**Test.** `FaultUnderChargingBoundTest.FaultAfterTheFarEndOpensIsReported`.

**Cost.** No trip changes. Random switching of such lines with sound instruments gave no new row in 400 cases.

**Superseded** by the [reporter of last resort](../reporter-of-last-resort.md), which also reports a fault of 25 ms. Until then, the active current had to show at two checkpoints in a row, which took a fault of up to 80 ms. One checkpoint can hold a switching transient.
