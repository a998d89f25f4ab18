# A commit for zones that change area

## Problem

In 0.6.0 a zone changed its owner when files were copied, and no order meant armed. Nodes inferred the history from `former_areas`: substations passed blocks between
their areas' tables and offered them to masters, and an area's order covered zones by its revision number. Over a dozen journal files record holes in that inference, and each fix
opened another. Four stayed open, because the inputs of a node that must trip equal those of one that must not:

| Case | Why no inference could close it |
|---|---|
| [No node of the new area has the block](bugs/moved-block-needs-a-substation-that-has-it.md) | It looks like the first start of a revised plan |
| [A reverted move](bugs/reverted-move-blocked-another-area.md) | Files do not show whether they ever ran |
| [An operator whom the new area does not list](bugs/unlisted-operators-moved-block.md) | Its masters cannot verify the block |
| [A pending merge](bugs/zone-block-failed-during-a-merge.md) | The directory no longer had the masters that ran |

## Design

A moved zone has a random `ownership_id`, and trips only under a signed `adopt` of it. So a lost message, disk or step inhibits, with an alarm. `wabp rollout begin`
releases the zone and saves its orders, and `commit` signs them in the new area before it adopts. The steps are one class without I/O, `RolloutProcedure`, which the command, the
campaign and the unit tests drive through `OrderPort`.

**The race with `begin`.** A block and a release can be confirmed by different masters. Their write quorums share at least two substations, and each stored one order first.
A master now counts a substation's copy only if it knows that substation's other orders. So either the release's master has the block, and the same snapshot that shows
the confirmation lists it; or the block's master has the release, and answers `moved`. Requiring a full merge for every block would let a stream of orders delay confirmations, since a master pulls
on two links at a time. For a block it suffices that both have equal ownership orders, which a second digest of 8 bytes shows.

**Where a block goes between `begin` and `commit`.** The options were compared by reasoning.

| Option | Why not |
|---|---|
| Refuse it | Deploying takes minutes, and the operator would have to remember the block |
| The former area, until the commit seals it | In a merge its masters are stopped before the commit |
| The new area | In a split it does not exist yet. A master with the old files could confirm a block that the adopting one never sees, and `abort` would need an area that may never have started |
| **The rollout's state file, under the directory's lock** | Chosen. The zone is released, and only a command that reads the file can arm it. The file stops taking orders before the first `adopt` is signed |

Its cost: such a block rests on one file, and on running all steps from one copy of the directory. The masters still store the order, and `commit` also reads every area that answers.

**A shared breaker.** In the middle of a deployment no master may run the moving zone, while the breaker's own area confirms its block. The client now requires that the masters which confirmed
own every zone that can trip the breaker. Otherwise the answer is `moved`.

**A new tie line** lets an area trip breakers whose earlier blocks it lacks. Giving its zones an id would close that, but would add two commands to a change that moves nothing.
Instead the far end obeys its own area's block, which always has every confirmed one, and waits for that area's recovery. Waiting at every far end was rejected: a tie line would depend on
the neighbor's masters for ever. So only zones with `has_gained_breaker` wait. If such a zone shares a breaker with a moving one, the own area's blocks are in transit too, and it gets an id.

**An area's orders** become orders on the zones that leave. Turning shadow mode into zone blocks would need one unblock for each of a merged area's thousand zones, so a zone has a
shadow mode of its own, which the area's next `shadow off` ends.

**`DIR/running/`** exists only while a move is pending. Keeping it always would double the files, and it would miss the user's edits and key rotations. `abort` does not restore `plan.json`, because a
hand-edited one has no earlier version, and ids that an aborted revision issued must stay used.

## Wrong guesses

- That one register for each zone is enough. A stale copy of the directory could then release a zone in its new area. Each ownership id is a setting of its own.
- That `abort` can undo an adoption with `release`. The campaign's sixth run began again after such an abort, and the alarm asked for files where the commit was missing. `revoke` is a third action.
- That a master's zone without an `adopt` needs one. A master that has just restarted lacks it too, and the command would have run the migration again, reviving lifted blocks. It asks only recovered masters.
- That signing a block again is harmless. Campaign seed 5035 revived a lifted block. Reading the code found two ways, and the run was not traced to either: an unblock that waited for the directory's lock was
  older than an interrupted command's copy, and an `abort` without a release copied a block that could still be lifted. A saved order now takes its time under the lock, and that `abort` copies nothing.
- That the change would shrink the product. The daemons lost 480 lines, and every inference. But the procedure, its directory handling and the migration add about 1,500 lines to the commands.

## Model

`spec/rollout.pml` has a racing block, crashes of the command between any two steps, deployment in any order and a lost disk: 4.8 million states in 5 s. It fails without each of nine rules, and with a second lost disk.
With four voters an area it did not finish in a minute; it now has only the two that any two quorums share. It does not cover `has_gained_breaker`, a commit after an aborted commit, or clocks.

## Measurements

`wabp campaign --class zone_move --seed 5000 --runs 300`, with two or three areas of 7 to 10 substations, ran 600 commits and 480 aborts without a failure. It had 772 crashed commands, 3,138 killed nodes, 1,057 lost disks,
4,318 confirmed orders of 6,096, and 2,153 trip signals of moved zones. Every zone was armed within 832 ms of the command's start. The seeds include 5035, which failed before the last fix. No mutant has yet
tested the campaign's own checks.

On a 32-core host with a load average of 55 to 120 from other work, `bench/rolling/zone_move_benchmark.py DIR --seconds 260 --seed 11` ran 18 commits and 12 aborts on 18 real processes: four moves of tie lines, four of a substation
and one merge, each there and back. It killed 7 commands and 34 nodes, and emptied 18 disks. A fault met one of the 37 confirmed blocks 765 times, and none tripped a blocked breaker. From the command's start until no
unblocked zone read unprotected took 0.91 s in the median and 1.44 s at most. An earlier attempt at a load of 165 ended when the grid simulator fell behind.

A merge of two full-sized areas has not been timed. It needs about one confirmation round for each 192 zones.

## What remains

- Between two orders on one setting in different areas, the later time of issue wins, as it does within an area.
- A copy of the directory that is made after `begin` lacks the blocks that are saved later. It still finds those that a reachable master has.
- [Copies of a plan that 0.5.0 revised differently](bugs/diverged-log-blocked-a-parallel-circuit.md) give one id to different plant, and that release stored nothing else about either. No later code can tell them apart.

## The steps, and the runs of the procedure

As the manual stated it at 4ae4ff9c.

| Step | Effect | Needs |
|---|---|---|
| `begin` | Confirms a `release` of each zone in its former area, which stops tripping it. Saves the blocks and shadow modes of the zones, their breakers and their areas in `DIR/running/rollout.state` | A master and a write quorum of each area that trips those breakers, and the zones' substations |
| `commit` | Signs and confirms those orders in the new areas, then confirms `adopt`, and removes `DIR/running/`. Runs `begin` first if that was left out | A master with the new files and a write quorum of each new area, and the zones' substations with the new files |
| `abort` | Signs a `revoke` of what an interrupted `commit` has adopted, and returns the zones and their orders to the former areas. `DIR` still has the revision: begin again, or plan the move back | The same in the former areas, with the files of `DIR/running/nodes`. After an interrupted `commit`, also run it before you restore those files |

They have `former_areas` and no `ownership_id`, and trip nothing until one `wabp rollout commit DIR`. It reads the orders that they inherited from the logs of their
present and former areas, signs those again and adopts the zones. Of an area that was merged away, it finds the orders that the present area's masters had applied.

`bench/rolling/zone_move_benchmark.py DIR --seconds 260 --seed 11` moves zones among 18 real processes, with faults, racing blocks, kills, lost disks and aborts. In 30 rollouts on a
loaded host, no fault tripped a breaker under a confirmed block, and every zone was armed within 1.44 s of the start of `commit` or `abort`. In virtual time, `wabp campaign --class zone_move --seed 5000 --runs 300` has 1,080 rollouts in areas of 7 to 10 substations, with no failure and at most 0.83 s.
