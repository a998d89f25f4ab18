# Grid input was misread without a note

**Found by:** an independent tester (a model).

**Symptom:** An empty vector group became YNyn0, a generator out of service vanished, and a line ended at the first of two bus sections. A 60 Hz PyPSA line type got the charging of 50 Hz, and a revision reset the plan to 50 Hz. `b_pu` was dropped in a row without `x_pu`. A nameplate ratio or angle was counted twice, which tripped the transformer.

**Cause:** Each reader made its assumption for a whole table or row, and the frequency was applied after the conversion.

**Fix:** The first two are listed. An unnamed section and a doubled nameplate value are refused with their row. The frequency is settled before the lines are read, and each quantity has its own unit.

**Cost:** Two kinds of ambiguous row that 0.5.0 accepted are refused.

**Test:** `TableAssumptions.*`, `MatpowerAssumptions.*`, `PypsaTables.ConvertsATypesCapacitanceAtTheGridsFrequency` and `DeployablePlan.APypsaRevision*`.
