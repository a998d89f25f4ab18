# After two runs of the planner, a merge lost a confirmed block

**Found by:** an independent tester (a model). Release 0.7.0 has it too.

**Steps:** Plan a conversion that gives a line a new id. Without deploying it, plan a merge that removes the line's area. Run `rollout begin`, block the line with the running files, deploy and commit.

**Symptom:** Every command exited with 0, and the line tripped.

**Cause:** `DIR/running` had the first revision's files, which never ran. `begin` released the new id, which no master had. The former id stayed armed, so its block was confirmed, and the commit could no longer ask the stopped masters.

**Fix:** `begin` also releases each zone that a master really runs and that a moved zone continues, and `abort` adopts those again. A block of one then reads `moved`. If such a zone stays in its area, as after the split of a bus, no step would
arm it again, so `begin` exits with 1 and asks for the files of `DIR/running`. Refusing in every case was rejected, because it costs a deployment.

**Cost:** Such a rollout saves no orders, because an abort could not apply them to the former ids. They exit with 1 until the commit.

**What remains:** `begin` sees only the masters that answer. A master with older files than its peer, which is down during `begin` and returns while that peer is down, could still confirm such a block.

**Tests:** `StationOrderTest.BeginReleasesTheZonesOfMastersThatMissedAnEarlierRevision` and `BeginIsRefusedWhileARemainingZoneOfTheMastersHasPlantThatMoves`.

**Model:** `spec/rollout.pml` with `OUTDATED_FILES` has 15,385,588 states and no violation. Without the release, it trips under a confirmed block. It gives all nodes of the former area the same files, so it does not show what remains.
