# After a restart, a busbar fault tripped both busbars

- **Found by:** an independent tester (a model), on real processes with Sampled Values and GOOSE.
- **Symptom:** Until the publishers had repeated their positions, a fault of one busbar tripped every bay of both, and the status showed no unprotected zone. One intermediate selector in each of two bays did the same.
- **Cause:** A missing position counted as closed. The currents test the inputs of one bay at a time, and with two apparent ties, removing either leaves the busbars joined. The ticks that a replacement process repeats had no selector positions at all.
- **Fix:** A measurement says which positions are [unknown](../unknown-positions.md). An unknown selector joins no busbars in a trip, and with two such bays the zone refuses and reads `position_unproven`. Packed measurements carry the positions.
- **Cost:** A double busbar is unprotected from a plain restart until its positions arrive, typically 1 s. One [without selector inputs](busbars-without-inputs-were-unprotected.md) still trips as one bus.
- **Tests:** `DoubleBusbarPosition.{FaultIsRefused*, WrongSelectorDoesNotConfirmAnUnknownOneAsATie, CurrentsReplaceTheUnknownSelectorsOfOneBay}`, `PositionStatusTest`, `PackedMeasurementTest`.
