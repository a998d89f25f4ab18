# A zone's block failed without a cause while a merge was pending

**Found by:** an independent tester (a model), on real processes.

**Symptom:** With the revised directory, the block of a zone of the removed area exited 1 with only `unknown_target`.

**Cause:** That directory no longer has the masters that run the zone.

**Fix:** The command names that area and asks for the running files. It still exits 1.

Sending the order to the masters in `retired/` was rejected, because their addresses may have gone to other nodes.

**Cost:** None.

**Later:** With [committed-zone-moves.md](../committed-zone-moves.md), `DIR/running/` names the masters that run, and the block is confirmed.

**Test:** `RolloutTest.MergeTakesBlocksFromTheRemovedAreaAtEveryStep`.
