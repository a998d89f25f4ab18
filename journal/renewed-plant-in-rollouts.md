# Renewed plant joins a pending rollout

## Problem

One revision can move zones between areas and also give other plant new ids or generations. The rollout translated only the orders of zones that changed area. For the others, the order command copied a block to the predecessor if it had
`DIR/running`, and nothing ever translated a reversal. An independent tester (a model) showed five cases, and 14 of its 60 random rollouts with orders lost a block or revived a lifted one.

## Options

They were compared by reasoning.

| Option | Verdict |
|---|---|
| Release only the same-area predecessors of zones that move already | Closes one case of five |
| Leave renewed zones armed, and let `commit` and `abort` copy their orders | An armed zone takes orders meanwhile, so a copy could replace a confirmed unblock, and a reversal a confirmed block. The restored files would also trip under the block until the abort |
| A node lets a predecessor's later reversal end its successor's order | `unblock` of one successor reverses the predecessor right after it has copied the block to the others |
| `abort` moves an order, by reversing it on the new id | It would sign a reversal that no operator gave |
| **Every zone with a new id, generation or breaker id joins the rollout** | Chosen. It is released and adopted like a moved one, which `spec/rollout.pml` covers, and the order command's own copying is deleted |

## Decision

`SavedSettings` gives one rule for both directions. A target's *counterparts* are the targets of the other files that have some of its plant. An inhibition on the target, a predecessor or a counterpart binds it, until a later reversal on the target
or on every counterpart. An unmatched predecessor may be other plant, so no reversal passes between it and its successors.

- The step signs the result for each target. It signs a reversal even where the area has no inhibition, so that the zone's owner always has the last order, whichever area gets the zone later.
- If the area holds an order on a predecessor that an operator has reversed for a successor, the step confirms the copies for the other successors, and then reverses it.
- A saved order exits with 1 if an abort would not apply it: an unblock whose running zone shares another block, or a block of added plant that no master has stored. The commit still applies it.
- `AreaInheritance` lists the areas whose orders stop covering a zone. It adds a neighbor's breaker-failure stage whose inner breakers change area, and the zones of added buses and substations.

`spec/renewal.pml` checks a split with four orders and three crashing steps (342,801 states), and fails without each of seven rules. Its first run found one of them: an interrupted abort had copied one successor's block to the whole zone, and the
unblock of that successor then exited with 0 although the repeated abort kept the copy. The abort now saves such a copy before it signs it.

## Cost

Between `begin` and `commit`, the renewed zones trip nothing either. A revision without a move still needs no rollout. An order on them needs the plan's directory, and exits with 1 with a host's files.
A breaker-failure stage that inherits an area's block no longer trips its far end either, until that zone is unblocked.

## What remains

- A zone that joins two running zones gives its block to both in an abort. Both need an `unblock`, or the next commit blocks the zone again.
- [Three gaps of rollouts](bugs/rollout-misses-orders-that-no-answering-master-has.md).
