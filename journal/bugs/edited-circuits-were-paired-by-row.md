# Edited circuits were paired by their rows

**Found by:** an independent tester (a model).

**Symptom:** Two circuits of one impedance were sorted and got a rating. Their reactor moved, and a healthy line tripped.

**Cause:** Circuits of equal impedance counted as identified, whatever else told them apart.

**Fix:** Circuits are paired in order only if they are now alike; otherwise `--rename` is required.

**Cost:** Such a revision is refused until it has `--rename`.

**Test:** `RowOrder.EditedCircuitsOfOneImpedanceAreNotPairedByTheirRows`.
