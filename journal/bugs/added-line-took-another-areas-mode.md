# An added line took the shadow mode of an area that never had it

**Found by:** an independent tester (a model). It came with [unmatched plant](../unmatched-plant.md), and was never released.

**Steps:** Remove a tie line of area 0, and deploy that. Later, put area 0 in shadow mode or block it. Add a line inside area 1 at the removed line's end, with a rollout.

**Symptom:** The commit exited with 0, and the new line was inhibited, also after area 0 was armed again. Its history had a gap for all time before it existed.

**Cause:** To make the rollout read the orders on the removed line, the planner recorded area 0 as the new line's former area. A zone takes along the mode of an area that it leaves, and its history needs that area's log.

**Fix:** The new line has no foreign former area. For an added zone with a predecessor that the running files lack, the rollout reads the orders on zones and breakers in every area. An area's own mode follows only if one of its masters still runs the predecessor at `begin`.
A field in the node files that names the area was rejected: it would record only one, and say nothing of a master with outdated files.

**Cost:** Such a `begin` needs a master and a write quorum of every area. `commit --skip-block-check` does not.

**Tests:** `StationOrderTest.AddedLineTakesTheBlockOfARemovedLineButNotTheModeOfItsArea`, and `AddedLineTakesTheBlockOfAnAreaThatStillRunsItsPredecessor` for the opposite case.
