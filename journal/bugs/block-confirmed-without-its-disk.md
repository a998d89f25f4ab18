# A block was confirmed although its substation had not stored it

**Found by:** an independent tester (a model).

**Symptom:** With a full disk in the breaker's substation, `wabp block` exited with 0. The manual promises a copy on that disk. No trip under the block was seen.

**Cause:** The master compared the version that the substation had merged, not the one that it had stored.

**Fix:** It compares the stored version. A `release`, `adopt` or `revoke` keeps the former rule, so that one disk does not stop a rollout.

**Cost:** While a concerned substation's disk fails, an order exits with 1, although it is in force. That includes every order on its area, and the copy that a commit signs of a block there.

**Test:** `OrderStorage.BlockIsNotConfirmedBeforeTheSubstationOfItsBreakerHasStoredIt`.
