# A circuit that the user had numbered was renamed

**Found by:** an independent tester (a model).

**Symptom:** Switching service from `L7` to `L7-2` gave "No node needs new files", and two healthy buses tripped.

**Cause:** The [fix for sorted rows](row-order-exchanged-plant.md) took every name that ends in a number for a derived one.

**Fix:** Only a number that the reader added counts. plan.json marks a branch whose former name was restored.

**Cost:** A new key in plan.json.

**Test:** `RowOrder.CircuitsThatTheUserNumberedAreDistinct`.
