# A common path failure undid an operator's handover

**Found by:** an independent tester (a model).

**Symptom:** One substation stopped receiving from both masters at once, and authority returned to the former holder. No trip was missed.

**Cause:** The masters measure a path at different instants, up to 100 ms apart, so one seemed better connected for longer than the hold time of 50 ms.

**Fix:** A successor needs an answer within 200 ms, and a holder within 300 ms. A master that yielded on an order must be better for 150 ms.

**Cost:** After an ordered handover, a real path failure returns authority 100 ms later.

**Test:** `SlowPath.FailureOfBothMastersPathsDoesNotUndoAnOrderedHandover`.
