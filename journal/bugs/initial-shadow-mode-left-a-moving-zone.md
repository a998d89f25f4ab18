# A shadow mode from the configuration did not follow a moving zone

**Found by:** an independent tester (a model), on real processes.

**Symptom:** Both areas had `starts_in_shadow_mode` when a tie line's move was planned. The new area was armed before the rollout, and the line then tripped.

**Cause:** Only signed orders were inherited.

**Fix:** If the block check finds the former area in shadow mode without an order, the move records `was_in_initial_shadow_mode`. That counts as a `shadow on` which precedes every order.

Copying `starts_in_shadow_mode` itself was rejected: zones from an area that was armed long ago would return to shadow mode if the new area could not verify that order.

**Cost:** A moved zone needs one more `shadow off` if only its new area was armed, and before the rollout. A move with `--skip-block-check` records nothing.

**Test:** `MovedZoneTest.*InitialShadowMode*` and `ZoneOwner.MoveRecordsAShadowModeThatNoOrderHasSet`.

**Later:** [committed-zone-moves.md](../committed-zone-moves.md) replaced the inference of a zone's history, and the tests that depended on it.
