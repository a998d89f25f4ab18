# A block could not be lifted after an abort

**Found by.** An independent tester (a model), before any release had the code. Release 0.7.0 lifts it.

**How it showed.** One revision separates a double busbar and moves a line. Run `rollout begin`, deploy, and block the busbar that keeps the zone's id. Restore `running/nodes`, and run `rollout abort`.
`unblock` of the double busbar, with the running files, exited with 1: "has a block from a later revision. Use the running files".

**Cause.** The order has `zone_generation` 1, and the restored files have 0. `is_for_later_revision()` compared the order with the reversal, without asking which generation the masters run.

**Fix.** The command refuses only if a master runs a later generation than the reversal's. Otherwise it reverses the order with the order's own generation.

**Cost.** None.

**Test.** `StationOrderTest.RestoredFilesLiftTheBlockOfAnAbortedGeneration`.
