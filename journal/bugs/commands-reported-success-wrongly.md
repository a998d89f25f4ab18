# Three commands reported success wrongly

**Found by** an independent tester (a model), on a pilot grid.

## `wabp rotate-keys` ran ahead of the deployment

Only nodes with the files of consecutive rounds accept each other's keys. The command checked only the files in the plan's directory, so `add`, `swap` and `remove` succeeded
back to back. The first node to get the result could talk to no other, and the area lost its holder.

| Option | Verdict |
|---|---|
| Ask the user to confirm | Rejected: nobody can tell which of 1,400 processes was not replaced |
| Query each substation | Rejected: their admin servers are optional |
| Report the fingerprint of one pair's key | Rejected: a pair that a revision adds during a rotation has the same key twice, so `add` and `swap` look alike |
| Each node reports a hash of all its keys to the masters | Chosen. It costs 4 bytes a heartbeat |

A node must run with its current file or with the one about to be written. The second case lets a round be undone while it is half deployed, which is when that is needed.
`add` is not checked: it changes no key that is sent, and drops none that is accepted. A node that no master hears counts as not deployed, because it may return with old keys.

**Cost.** A rotation now needs the masters' admin addresses, or `--skip-deployment-check`.

## `wabp decisions` exited with 0 when no log was readable

A script saw an empty list. The status is now 1 if any selected area has no readable log, also for `wabp audit`; the other areas' rows are still printed.
One readable log of two still gives 0: that is what the second master is for, and the answer says whether it is complete.

## `--addresses` dropped unknown columns

A table with a second network's addresses gave "Every constraint is met". An unknown column is now an error. A note, as the grid's tables get, was rejected: those are exports
with many unrelated columns, while this table is written for wabp. Columns for comments are allowed.

**Tests.** `RollingChange.ARotationRound*`, `ReleasedPlan.AQueryFailsOnceNoLogIsReadable` and `DeployablePlan.AnUnknownAddressColumnIsRefused`.
