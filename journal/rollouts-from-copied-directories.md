# Rollouts from copied directories

## Problem

A [rollout](committed-zone-moves.md) keeps the blocks of its zones in one file, and the manual asks for backups of the directory that holds it. The procedure took that file for the whole truth: it reversed each
order in force that the file lacked. From a backup it [lifted a block](bugs/repeated-commit-lifted-a-block.md), and from a copy it [missed one](bugs/copied-directory-missed-a-saved-block.md).

## Design

1. **A reversal needs a source.** It is signed only for an operator's reversal that is no earlier than the order in force: on that setting, on a predecessor, or on the area from which the order was derived. A derived block now carries
   the mark that a derived shadow mode had, so that an area's `unblock` cannot lift a block of the zone itself.
2. **A commit's copies count as orders,** unless the state has the area's order that they came from. An abort from any directory therefore takes them back.
3. **An adopted zone ends the copying.** All copies are confirmed before the first `adopt`, so the new area's table is then the truth. The commit first confirms an order without effect there, since one master may have missed a `revoke`.
4. **Only the directory that began may save orders or arm zones.** A copy from before `begin` has no state, but the former area has the `release`, which masters now list. A later copy shows in the time of the last status change of an empty file.

| Way to recognize a later copy | Verdict |
|---|---|
| The directory's path or inode | A backup that is restored in place keeps both |
| The state file's own time of change | It must be recorded in a second file after each write, and a crash between the two would look like a copy |
| A counter at the masters | The orders at risk are those that no master has |
| The time of change of one file that `begin` writes | The first version. A restore that skips unchanged files keeps it |
| **The same for each state, named by the state's hash** | Chosen. No copying program can set it, and it exists before its state does |

## Wrong guess

That a commit from a copy may still sign the saved blocks that are later than the adopting area's orders. Spin found in 31,000 states that this restores a block whose reversal was saved only in the original: the first commit signed nothing, so the area has
no later order. A copy now signs no setting at all.

## Model

`spec/rollout_copy.pml` has two directories, three orders, five commands and a revoked key: 87,000 states. It fails without each of six rules. Its areas are atomic registers, because `rollout.pml` covers the quorums. It has no area orders and no second `begin`.

## Measurements

`wabp campaign --class zone_move`, 40 runs from seed 77000 and 30 from 78000, had 140 commits, 136 aborts and 189 crashed commands without a failure. Every zone was armed within 432 ms. The campaign uses one directory, so only
the model and the tests cover copies. Two runs of the independent check with the profile `rollouts` found no violation.

## What remains

- A snapshot of the file system or the virtual machine keeps the time of change. Such a directory misses a saved block that no answering master has, but lifts none.
- A copy that was made after `begin` needs the option even if nothing was saved.
