# A rollout applied an unblock that every master had rejected

**Found by:** an independent tester (a model).

**Symptom:** During a rollout, `wabp unblock` with a revoked key printed "Saved for the rollout" and exited with 0. The commit armed the zone without its block.

**Cause:** The command saved every order that was not confirmed, whatever the reason, and the commit signs with its own key.

**Fix:** An order is not saved if an area rejected it for another reason than an unknown target, if it was not sent because its target is other plant, or if the latest files of the zone's areas do not list its key. The last check decides when no master answers. A reversal that the commit signs names its operator.

**Cost:** An operator whom only the former area lists can no longer give an order once the new area runs the zone and rejects the key.

**Test:** `RolloutTest.RejectedOrUnlistedKeySavesNoOrder`, and `spec.rollout_copy`.
