# A second revision before the rollout missed a block

**Found by:** an independent tester (a model), on real processes.

**Symptom:** A tie line's move was planned, and the line was blocked. A second revision renamed it without `--rename` and was accepted. The line then tripped under its new id.

**Cause:** The block check read only the zone's area in the directory, while the former area still ran the zone.

**Fix:** For a zone that is removed or renumbered, it also reads each former area that the directory has.

**Cost:** Such a revision needs a master of those areas to answer too, or `--skip-block-check`.

**Left open then:** The directory had no masters of an area that a pending revision merges away, so its blocks were not read. `DIR/running/` now has them.

**Test:** `ZoneOwner.RevisionFindsABlockInTheFormerArea` and `RevisionFindsABlockInAnAreaThatIsBeingMerged`.

**Later:** [committed-zone-moves.md](../committed-zone-moves.md) replaced the inference of a zone's history, and the tests that depended on it.
