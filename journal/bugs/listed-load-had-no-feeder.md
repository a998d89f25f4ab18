# A listed load had no feeder terminal

**Found by:** an independent tester (a model).

**Symptom:** A PyPSA load whose power is a time series got no terminal, so a fault on that feeder tripped its healthy bus.

**Cause:** A feeder was derived from nonzero power.

**Fix:** A listed load, generator, converter or feeder CT gives its bus a feeder. plan.json stores `has_idle_feeder` for such a bus.

**Cost:** A new key in plan.json, and one more terminal at such a bus.

**Test:** `DeployablePlan.APypsaRevisionKeepsItsFrequencyAndTheFeederOfEachListedElement`.
