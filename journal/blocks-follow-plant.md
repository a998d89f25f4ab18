# Blocks follow the plant at run time

**Problem.** An order names a zone or a breaker by its id. A revision changes ids, and what an id covers: the breakers around a node get new ids when one joins it, and the zone of a double busbar keeps
its id when one busbar leaves it. Only the planner looked for blocks, so it could not see one that was given after it ran, and it saw no change where the id stayed. Six reproductions lost a confirmed block with exit status 0.

## Options

| Option | Result |
|---|---|
| More refusals in the planner | Cannot cover a block between the plan and the deployment. |
| Never renew a terminal's id | The renewal keeps a master with old files from summing a part of a node's CTs, and a stable id does nothing for a split or a join. |
| Inhibit the whole substation while an order's target is unknown | Needs no new field, but a removed line would disarm its neighbors, and a split is still invisible. |
| A new zone id for each split or join | The order rule stays simple, but overrides, logs and point addresses would all move. |
| Predecessors, where a later order on a successor overrides the inherited one | No copies. But the old order stays a block for ever, and the substations that do not know the zone raise `operator_block` for it. It also needs the whole graph of versions in each file. |
| **Predecessors, and an order binds until it is reversed** | Chosen. The nodes' rule is one membership test, and only ever adds inhibitions. |

## Decision

- `record_predecessors()` compares two plans and keeps, in the registry, each zone's and breaker's transitive predecessors. A bus zone continues those that had one of its buses, and an added or removed one also follows its bays.
  A branch continues one with its name and substations, and one with its buses. A breaker continues the same device, or else one that bounded its branch in that substation. [What that leaves unmatched](unmatched-plant.md) passes to all plant
  that is added there. These choices can only add a block, and the planner still refuses such a revision if it sees one.
- **Generations.** The first design had none, and was wrong: after "A + B" has become "A" and "B", `block --zone A` would replace the order that binds B. So a zone that keeps its id through a split or join gets a new generation, which an order signs in an optional
  field. Each generation is a setting of its own. Orders of earlier releases have generation 0, and keep their bytes and signatures.
- **Lifting.** `wabp unblock` of one successor first confirms a copy for each other one, as a rollout does, and then reverses the inherited order. Two concurrent commands can leave a copy in force, but never lift one too many.
- **Other areas.** A successor in another area, and an added zone on plant that changes area, join the rollout. It releases the predecessors too, so that they confirm no later block.
- **Names.** The command compares the typed name with the files that each master runs, as it did for zones. A signed name, checked by the master, would close only the milliseconds between that query and the order, in which the id still means the plant that had the name.
  It would cost up to 80 bytes in each of a page's four orders.

`spec/succession.pml` checks the split with crashes of the command (149,129 states), and finds a violation without each of its seven rules.

## Measured

- The revision oracle on real processes (12 sequences from seed 4100: 96 revisions, 96 blocks, 154 unblocks, 5 rollouts) lost no block and could lift each. Two revisions were refused for a blocked zone that was gone.
- Converting a generated plan of 1,400 substations to mixed layouts takes 13 s instead of 8 s with 0.7.0 (one run each on a busy host, with other changes to the planner), and 4 zones need a rollout where none did.
  A first version paired each failure zone with both directions of a new middle breaker, which also sent those beside tie lines through a rollout. A direction now takes the opposite one only if it has no other counterpart.

## What remains

Files that are restored by hand know nothing of later ids, so a block of an added zone or a renewed breaker does not bind them. The command exits with 1 while any master that answers runs the earlier files.
`area.ForgottenState.BlockOfAnAddedZoneBindsFilesFromBeforeItsRevision` is the expected failure.
The manual goes back that way only in `wabp rollout abort`, and [renewed plant joins the rollout](renewed-plant-in-rollouts.md).
A revision that an earlier release planned has no predecessors.
