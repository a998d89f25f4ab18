# A tap 10% off the plan left a transformer unprotected

**Found by** an independent tester (a model): a load step was refused, and then a bolted fault, while status read `protected`.

**Cause.** The fixed ratio left a standing differential current over the reporting threshold. No checkpoint was fault-free, so any earlier
refusal might have been of the same fault.

**Fix.** The substation [follows the tap](phase-shifter-tripped-off-its-angle.md), which removes that current.

**Test.** `PlantConditionTest.LoadedTransformerTripsAtAnyTapPositionAndWithAGuessedImpedance`.
