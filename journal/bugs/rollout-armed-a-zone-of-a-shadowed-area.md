# A rollout armed a zone of an area that was shadowed after the revision

**Found by:** an independent tester (a model).

**Symptom:** `wabp shadow on` exited 0 between a revision and its rollout. The tie line that then moved to the other area tripped. Its own block was rejected as `unknown_target`.

**Cause:** Only the planner compared the zones' areas.

**Fix:** The command names a zone that is about to enter or leave the area, and exits 1. A zone's block goes to the area that runs it, and follows the zone.

**Test:** `OrderDistributionTest.BlockReachesTheRunningOwnerWhileARevisionAwaitsItsRollout`.

**Later:** [committed-zone-moves.md](../committed-zone-moves.md) replaced the inference of a zone's history, and the tests that depended on it.
