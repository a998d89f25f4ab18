# A lifted block or shadow mode returned in a later rollout

**Found by:** an independent tester (a model). Release 0.7.0 has the first two forms too.

| Symptom | Cause |
|---|---|
| A block of a new id, lifted after `abort`, was in force after the next commit | The reversal ended only the predecessor's copy |
| A lifted shadow mode returned when its zone came back through a third area | A commit signed a reversal only where the inhibition was in force, so the third area had none to pass on |
| A saved `shadow off` of a new id was not applied by `abort` | The running id's own order took precedence |
| Another area's stale block of a breaker's former id bound an area that had lifted it (read, then shown in a test) | A substation looked for later orders on the present id alone |

**Fix:** [A rollout translates reversals in both directions, and always passes them on](../renewed-plant-in-rollouts.md). `OrderReceiver::is_blocked_by_other_area()` ignores a block that the commanding area has since reversed.
It now judges each block by itself, since the latest one may be the only one that was reversed.

**Cost:** A rollout signs one more order for each setting that was ever lifted.

**Tests:** `RolloutReachTest.BlockThatWasLiftedAfterAnAbortStaysLiftedInTheNextCommit`, `SavedReversalOnANewIdEndsThePredecessorsOrderInAnAbortAndInACommit`, `SavedUnblockOfOneBusbarLeavesTheOtherBlockedAtTheCommit`,
`MovedZoneTest.ReversalFollowsTheZoneIntoAnAreaWithoutTheInhibition`, `RenewedTieBreakerTest`.
