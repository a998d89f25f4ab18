# Removing a terminal shifted the GOOSE trip booleans

**Found by:** an independent tester (a model).

**Symptom:** After a terminal was removed, the daemon started only once its name was deleted from `terminals`, which moved each later boolean to another breaker's subscriber.

**Cause:** The list could not hold an unused boolean.

**Fix:** An element `spare: NAME` is always false. A revision marks and unmarks it.

**Cost:** A new form of element in the configuration, and the data set never shrinks.

**Test:** `DeployablePlan.NoBooleanOfTheTripDataSetMovesWhenATerminalGoesOrReturns` and `GooseTripTest.ASpareBooleanKeepsItsIndexAndStaysFalse`.
