# Revisions on real processes, with faults and disturbed steps

**Problem.** `revision_oracle.py --start-nodes` read blocks only from the status, and ran each step once and in order.

**Decision.** `--disturb-steps` kills and repeats orders and rollout steps, skips `begin` or the deployment, aborts, and gives blocks and commits from an older copy of the directory. It changes the number of areas in more revisions.
After each rollout and at the end, it replays faults on up to three inhibited zones and one armed zone. The currents follow paths of the physical grid from two feeders. No row of a blocked zone may have an execution, and no GOOSE frame
may set the output of a blocked breaker. The decision log alone would not do, because a partly blocked command reads as executed.

It does not kill `wabp plan`, skip a whole revision's deployment or compare the audit trail with the given orders. No mutant has tested its checks.

## Measured

`revision_oracle.py build/bin --disturb-steps --sequences 1 --revisions 4 --first-seed N` for N from 8200 to 8229, with [renewed plant in rollouts](renewed-plant-in-rollouts.md), on three cores of a saturated host. 50 sequences were planned, and 30 were run.

| | Count |
|---|---|
| Failed sequences | 0 |
| Revisions, and refused ones | 120, 1 |
| Killed and repeated commands | 197, 126 |
| Skipped steps, aborts, commits from an older copy | 14, 13, 18 |
| Faults, and tripped breakers | 253, 193 |
| Rows of blocked zones: inhibited, late, unconfirmed, refused | 84, 8, 13, 152 |

The last 8 sequences shared their cores with other tests. They added no inhibited row of a blocked zone, so only the first 22, with 199 faults, show anything about trips. Two earlier sequences (seeds 100 and 101) ended because their areas were
not ready within 30 s on the overloaded cores, and passed with three revisions later.

An independent tester's random rollouts with orders failed in 14 of 60 seeds before that change. Seeds 1 to 26 were repeated after it, and 25 passed. In seed 5, a line's zone takes in a busbar, an abort gives the line's block to both, and
only the line is unblocked. The next commit blocks it again, as it must for the busbar.
