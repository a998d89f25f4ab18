# Following devices through a revision

## Problem

Release 0.7.0 had [permanent ids](permanent-ids.md), but four parts of the planner recognized plant in other ways: by the new name, by an index, by the busbar that sorts first, or by a terminal id that a changed node renews.
Ordinary revisions then [moved the wiring](bugs/revision-moved-the-wiring.md) or [reset an override](bugs/revision-reset-an-override.md).

## Terminals and devices

| Option | Result |
|---|---|
| A breaker keeps its terminal id for good | Rejected. The id also says what a record means. A master with the old file would sum two of a node's three CTs, or a reversed one, and trip a healthy line |
| Device ids in the node files, and in `[equipment]` | Rejected. Every file of 0.7.0 would change, and the users write names |
| Chosen: terminal ids are still renewed, and `DeviceIndex` maps an old one to its device | The registry of every earlier plan already has what that needs: a terminal's breaker, or its bus and branch |

Disconnectors had no ids, and now have some in plan.json only. A node file's disconnector is looked up in the previous plan by its terminal and busbar. Looking it up by name would rename its input twice when a revision is repeated from a restored plan.json.

## A CT's direction

0.7.0 asked whether the terminal's former main bus was now in the zone in front. That fails where both sides are in one zone, or where the main bus has left. Now each of the breaker's two former nodes is assigned to the nearer of its present ones, counted in disconnectors.

One node alone is weak evidence. When a diameter is extended and the node names shift along it, the former front node is the new rear one, although the CT has not turned. So one node counts only if it is still in its column of breakers.csv.
Otherwise the revision is refused if the CT has an input. 0.7.0 printed a line to do, and kept a scale that could be wrong.

A feeder's CT is positive out of a busbar, but into the zone of a line at whose node it lies. Nothing negated its scale when the node changed its kind.

The input of a removed device stays in the file until the user deletes it. If the device returns before that, the planner no longer knows which of its former terminals the sign was for, and accepts it only if all had the present direction.

## The main bus

A zone's id, its VT and the directions of its couplers follow its main bus. Where the layout left a choice, the name decided. `Bus::sort_index` now keeps the former choice. It is stored only where the names would decide otherwise, so older plans read as before.

The first version kept the order of all buses, with new ones last. That was right for a double busbar, which takes the first. A tie between a busbar and a node behind its isolator goes to the last name, so every new node won it. The buses that had a VT now come first in both.

## Overrides

A zone's predecessors are the zones that had one of its buses, the same branch, or the same breaker's failure. A branch that moves to another bus of its substation gets new ids, and still counts as the same.

| Case | Rule |
|---|---|
| A divided zone | Each part inherits, also a new section that takes a bay |
| Joined zones of one kind | Refused unless their settings are equal. No override counts as the defaults: inheriting would silently change the other zone |
| A bus becomes a line's node, or the reverse | Only the values that differ from the former kind's defaults pass, so a bus gets no line's slope. A zone of the other kind without an override contradicts nothing |
| Another line at the same node | Inherits nothing |

Only the trip delay has a default that can change, so the plan records only whether an override gave that key. Releases up to 0.6.0 wrote all four keys into each entry. Taking their `trip_delay_ms: 0` for the user's would leave those zones undelayed at the first
`--trip-delay-ms`. Such a file lacks the keys `protection` and `dead_stations`, and there a complete entry's 0 still follows the default.

## Renames

A rename can take effect twice only if both names exist before and after it. The planner then describes the element by its data and its neighbors, once by their ids and once by their names.

| Fits the rename | Fits the unchanged name | Result |
|---|---|---|
| Yes | No | Applied |
| No | Yes | Refused |
| Both or neither | | Applied, unless `ids.last_renames` has it |

The same descriptions show a bus or switch that has taken exactly another's connections without a `--rename`, which is refused. That check first covered branches too. `RowOrder.CircuitsThatTheUserNumberedAreDistinct` showed that exchanged impedances are an accepted correction of data.

## The oracle

`tests/planning/revision_oracle` keeps a grid of devices with serial numbers, edits it, and runs `wabp plan` on its tables. It wires each station as an engineer would, with sources that are named after the serial numbers, and derives each CT's sign from its own model.
With `--start-nodes` it deploys each revision to real processes, blocks a breaker or zone at each step, and reads the inhibited zones from `wabp status`. It injects no faults, and kills no step.

| Planner | Sequences, revisions | Failed sequences | Refused revisions |
|---|---|---|---|
| 0.7.0 | 60 of 8 | 52 | |
| First version, on plans that 0.7.0 made | 250 of 12 | 0 | 1.8% |
| First version | 500 of 8 | 0 | 1.8% |
| First version, real processes with 498 blocks and 36 rollouts | 50 of 10 | 0 | 5.2% |
| Final, real processes, the first 20 of those seeds | 20 of 10 | 0 | 0.5%, from 4.0% |

Most of those refusals were not ambiguous. A branch could not be renamed while it moved to another bus of its substation, and the check for blocks recognized plant with a new id only by its unchanged name. Both now use the registry.
Such a rename is still refused if a removed branch had that name, because the name is what links the old id to the new one.

A dry run of a revision of 1,400 mixed substations took 4.0 to 6.4 s, and 5.5 s in 0.7.0, in three alternating runs on a busy host.

With six revisions in each sequence, the seeds from 31000 on the planner of e5a5b4db found [one error of the planner, and one of the oracle in four seeds](bugs/new-bus-inherited-an-override-without-a-bay.md). That was 2,250 of the 5,000 sequences that were aimed for; 1.2% of the revisions were refused.
