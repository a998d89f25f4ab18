# A zone that another area's block disabled read protected

**Found by:** an independent tester (a model).

**Symptom:** Only one area accepted a tie breaker's block. The substation obeyed it for the other area too, which read `protected` and listed no order.

**Cause:** The other area's masters never learned of the block.

**Fix:** The substation passes it on; see rollout-dropped-a-late-block.md.

**Test:** `BlockTransferTest.BlockHoldsAtANewDiskWhileTheMastersOfItsAreaAreDown`.

**Later:** [committed-zone-moves.md](../committed-zone-moves.md) replaced the inference of a zone's history, and the tests that depended on it.
