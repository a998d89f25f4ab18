# Orders on plant without a known successor

## Problem

[Blocks follow the plant](blocks-follow-plant.md) only along the pairs that the planner finds. Three times a tester showed a revision without a pair, in which a block between `wabp plan` and the deployment lapsed. The first two were answered
with another matching rule each. [The third](bugs/late-block-lapsed-on-unmatched-plant.md) had three kinds of revision at once, and no rule between two plans can pair a removal with an addition in a later run.

## Options

They were compared by reasoning.

| Option | Verdict |
|---|---|
| More rules | Each leaves the next case open, and failing means a trip under a block |
| A node inhibits its whole substation while a block has no target | Disarms plant that certainly is not the blocked one, and does not reach a line's far end or its new area |
| The planner retires the id at the masters, which then refuse its blocks | The planner would need a key and a quorum, and an operator could not block running plant |
| All removed ids pass to all added ones of a substation | A conversion renews every breaker, so one block would disarm the station |
| **Only the ids without an identified successor do, in this and every later revision** | Chosen. The nodes, the status, `unblock` and rollouts already handle predecessors |

## Decision

A successor is identified by a branch's name and substations or by its buses, by a listed breaker's name, by a feeder's bus, by the branch that a breaker bounds, or by a bus. Every other removed id goes to `unmatched_plant` in the registry, with its substations.
Each added element of its kind there lists it as a predecessor, unless it is a known device or branch with a new id. The rules for a cut-in, a rerouted line and equal ends are deleted.

- A removed branch also reaches along the added branches, up to the ends of other removed ones. That covers any number of sections. Without the limit, renaming every line would pair all with all.
- A removed substation's plant also reaches its former neighbors, the substations that added lines lead to from there, and one that has a bus of the same name.
- An entry stays until its id returns. It has no effect unless an order on it is in force, and the planner refuses a removal if it sees one. It cannot expire at a deployment, because the planner does not learn of those.
- A zone that is added in another area than an unmatched one needs a rollout, which reads every area's orders on its predecessors. [It has no former area](bugs/added-line-took-another-areas-mode.md).

## Wrong guess

That any successor settles a branch. When a line leaves a diameter, its node becomes a bus zone and inherits the block. The first version then passed nothing to the line that replaced it.

## Cost

A block that was given between the plan and the deployment, on plant that was really removed, binds what is added there later. The status lists it under those names, and each can be lifted.
A line that is added where another area's line was once removed needs `rollout begin` and `commit`.

Each figure is one run on a busy host.

| Revision | Before | After |
|---|---|---|
| 100 substations converted to mixed layouts | 1.2 s | 1.2 s, with as many predecessors |
| The same for 1,400 | 13.1 s, 4 zones in a rollout | 13.0 s, 4 zones, as many predecessors and no unmatched plant |
| 400 substations replaced by another generated grid | 21 s, 28 MB of node files, 83 zones in a rollout | 24 s, 36 MB, 1,516 zones, 3,300 unmatched ids |

The revision oracle now follows a block of every breaker and line through all later revisions. It found a lost one in the first 6 sequences before this change, and none in 560 revisions after it.

## What remains

- No area that has been merged away since the removal is read for an added zone.
- A removal that an earlier release planned has no entry.
