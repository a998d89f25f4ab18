# A saved block left a line with a new id armed, and an abort dropped it

**Found by:** an independent tester (a model). It came with the lineage of zones, and was never released. The second form is in 0.7.0 too.

**Symptom:** A merge also gave a tie line a new id in its own area. After `rollout begin`, `block DIR --zone` exited with 0, the line tripped, and `abort` dropped the block.
In the second form, a block of a renewed line was given with a master's own files after the deployment, and the line tripped after `abort`.

**Cause:** The rollout released and restored only predecessors in other areas, and knew nothing of renewed zones that shared no breaker with a moved one.

**Fix and cost:** [Renewed plant joins the rollout](../renewed-plant-in-rollouts.md). A saved block of added plant, which an abort also dropped, now exits with 1 unless a master has stored it.

**Tests:** `RolloutReachTest.SavedBlockOfALineWithANewIdBindsAtOnceAndAfterAnAbort`, `BlockWithAMastersFilesIsNotConfirmedButOutlastsAnAbort`, `SavedBlockThatAnAbortWouldDropIsNotConfirmed`.
