# A key rotation reported success wrongly

**Found by:** an independent tester (a model).

**Symptom:** `remove` without `swap` printed the same as a completed rotation, and every old key stayed in use. `add` was accepted during a rollout, and in an outdated directory, whose files then cut off or stopped each node that got them.

**Cause:** Nothing recorded which of two keys is the newer. `add` asked no master, and dropped the keys of peers that `plan.json` lacked.

**Fix:** `rotation.state` records which keys are in use, and each round says so; `remove` says whether it completed or cancelled the rotation. It keeps status 0, because it is the documented way to cancel. `add` is refused if a master reports other keys for a node, and every round if a key file has a peer that the plan lacks or `running/` exists.

**Cost:** `add` needs the last round and the last revision to be deployed, or `--skip-deployment-check`. Without an answering master it cannot see an outdated directory. A digest of the sending keys alone would have allowed an undeployed `remove`, for a change of the heartbeat.

**Test:** `RollingChange.RemoveCompletesARotationOnlyAfterAnOddNumberOfSwaps`, `RollingChange.RotationIsRefused*` and `MisleadingOutput.KeyRotationIsRefusedDuringARollout`.
