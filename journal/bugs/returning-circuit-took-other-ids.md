# A returning circuit took its parallel one's ids

**Found by:** an independent tester (a model).

**Symptom:** After both unnamed circuits were out of service, the second returned with the ids of the first.

**Cause:** Rows out of service are not numbered, and a removed element gets its ids back by name.

**Fix:** Such a return is refused until the row has its former name.

**Cost:** That revision is refused until the row is renamed.

**Test:** `RowOrder.ACircuitThatReturnsAloneNeedsItsName`.
The tester's script is now invalid, because the planner refuses its input; this test replaces it.
