# A block between plan and deployment lapsed at a cut-in

**Found by:** an independent tester (a model).

**Steps:** Plan the cut-in of X, which turns W0W1 into W0X and XW1. With the running files, `block --breaker W1/W0W1`. Deploy, and fault XW1.

**Symptom:** The block exited with 0, and the breaker at W1, which stayed in its bay, tripped. 0.7.0 has this too.

**Cause:** `match_branches()` paired branches only by name or by all ends, and a line's breaker is paired only if its line is. So neither had a predecessor.

**Fix:** As a last choice, a removed line A-B is paired with the added lines A-X and X-B, or with one that keeps its name and an end. Their breakers follow. This only adds blocks.

**Cost:** None measured. Pairing all removed and added breakers at a bus was rejected, because an unrelated new line would inherit the block. So a line that gets both another end and another name, or two new substations at once, is still new plant.

**Later:** [A general rule](../unmatched-plant.md) replaced this one.

**Test:** `Lineage.BothSectionsAndTheRemainingBreakerKeepTheirBlocksAfterACutIn`.
