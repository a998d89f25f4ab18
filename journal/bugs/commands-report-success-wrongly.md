# Four commands report success wrongly

**Found by** independent testers (models), on real processes.

**Open.**

| Symptom | Cause | Test (expected failure) |
|---|---|---|
| After `DIR/running/nodes` is copied over `DIR/nodes`, `wabp rollout abort` exits with 0, and the released zones trip nothing | The moved zones are the difference between the two sets of files, which is then empty. The masters are not asked for released zones | `end_to_end.AbortInPlace.ArmsTheReleasedZonesOrFails` |
| `wabp block` exits with 0 although the breaker's own substation cannot store the block | The confirmation tests that substation's `merged_version`, not its `stored_version` | `area.OrderStorage.BlockIsNotConfirmedBeforeTheSubstationOfItsBreakerHasStoredIt` |
| `wabp rotate-keys remove` without `swap` prints what a completed rotation does, and keeps the old keys | Nothing records which key is the new one | `planner.MisleadingOutput.RemovalOfTheNewKeysDiffersFromACompletedRotation` |
| `wabp rotate-keys add` is accepted during a rollout, and leaves the running files without the new keys | It does not look for `DIR/running` | `planner.MisleadingOutput.KeyRotationIsRefusedDuringARollout` |
