# Area partitioning

## Problem

Choose areas of 60 to 120 substations, each with two master sites 50 km apart, so that the worst path is shortest and
then the tie lines are fewest. Both ends of a tie line must reach its owner's masters, so the elements to cover are
lines, not substations. This is a capacitated p-center problem with pairs of centers.

## How published schemes do it

"Wide-Area Backup Protection Area Division Method Considering Communication Constraints" (Electronics 2025, 14(20),
3999; only its abstract was read) takes the number of masters from a delay limit of 10 to 15 ms and 50% bandwidth use,
and scores sites by communication distance. From recollection, not checked: other schemes choose well-connected hubs,
assign substations by shortest path under a hop limit, balance the sizes, check again with one link lost, overlap at tie
lines, and put the standby at the next-ranked hub. The `hubs` baseline is the core of that, without the balancing.

## Design

1. METIS gives a start whose areas follow the density of substations.
2. For a fixed radius, a local search with constraint weighting moves host pairs until every line is covered and a
   bipartite matching meets the size limits. Then the radius shrinks by 0.5%.
3. Simulated annealing minimizes the tie lines within the radius.
4. Each area's hosts are chosen again exactly, now with link loads, cuts and handover time.

## What each stage gains

Worst path in ms / tie lines, before stage 4, with the first search settings:

| | Velmora | case1354pegase | case_ACTIVSg2000 | scigrid-de |
|---|---|---|---|---|
| METIS | 4.45 / 196 | 3.50 / 125 | 4.42 / 243 | 4.54 / 37 |
| Matching to METIS's hosts only | 3.19 / 262 | 2.89 / 279 | 3.40 / 344 | 3.97 / 73 |
| Matching and annealing | 3.19 / 165 | 2.89 / 108 | 3.40 / 186 | 3.97 / 35 |
| Host search without annealing | 2.51 / 232 | 2.43 / 413 | 2.81 / 767 | 3.26 / 76 |
| Both | 2.51 / 172 | 2.17 / 182 | 2.71 / 312 | 3.15 / 65 |
| Both, 10 times the annealing | 2.51 / 173 | 2.17 / 177 | 2.71 / 303 | 3.26 / 67 |
| Both, 4 times the search | 2.51 / 172 | 2.17 / 182 | 2.71 / 312 | 3.15 / 65 |

The trade-off is real: on the public grids, the last 0.7 to 0.8 ms costs 68 to 86% more tie lines. Delay has priority,
so the search stays; a small `--effort` moves the other way. Annealing also lowers the worst path, because a covered
line is of no use unless one of its ends is assigned to the covering area.

## Failures and wrong guesses

- **More steps would close the gap.** They changed nothing (last row). Three changes, each alone, on case_ACTIVSg2000
  and scigrid-de, from 2.71 and 3.15 ms: resetting the weights every 400 steps, 2.71 and 3.04; skipping pairs that cover
  less than the minimum size, 2.52 and 3.15; evaluating the size limits for 8 pairs an area instead of 2, 2.52 and 2.99.
  The last was kept, with a third fewer steps.
- **Link loads could wait for stage 4.** After that change, case1354pegase had a microwave link at 53%, and moving the
  masters to relieve it gave 2.49 ms, 19% above the bound. The planner now tries up to three search seeds when loads
  bind; the second gave 2.16 ms. Loads are still not part of the search itself.
- **Bisecting the first radius from the largest delay** took about 120 s at 14,000 substations, because the matching is
  slow when every area covers everything. Growing the radius from zero and ending each augmenting search at the first
  area with slack, changed together, cut that phase with the delay matrix from 130 to 13 s.
- With the machine oversubscribed (load average 50), 1,400 substations took 3.7 to 7.4 s and 14,000 took 59 to 63 s,
  over a third of it writing files. The reports are now written while the node files are; that was not timed alone.

## Lower bound

A radius is infeasible if the lines can be weighted so that no valid host pair covers 1/k of the weight. The weights are
dual values of the set cover's linear relaxation, and are checked against all pairs, so the bound does not depend on
convergence. It ignores the maximum size, loads and cuts, and holds for the chosen k only. A test compares it with
exhaustive search. docs/planning.md has the current figures.

## A compact grid

A radial grid of 1,188 substations with lines of 20 m took 33 s for each of its nine site searches. The cause was neither the tree nor the short lines: the whole grid
is smaller than the masters' distance of 50 km. No pair of hosts was valid, so the bound that ends the search over pairs never rose, and 97% of the time went into
testing every pair. A bounding box of the heavier hosts now skips a host that can have no partner. That changes no result. A search takes 0.5 s, and the plan 13 s,
most of it in the nine attempts' witness selections.

## Quality, speed and predictions of the planner

As the manual stated it at 4ae4ff9c.

Every zone always has exactly one owner. Within the constraints the planner minimizes the worst path delay, which sets
the worst fault-to-trip time, and then the number of tie lines. It accepts a worst path up to twice as long only where a
master crash would otherwise bring a zone within 1 ms of the deadline. `--effort` scales the search time.

An area has five witnesses, or the largest odd number that it can. An area of up to 30 substations gets three if five
would make trips late after a master crash and three do clearly better. Three tolerate one failure at a time instead of
two, and the report warns of it. An area whose handover is still close to the deadline gets shorter timers.

Without `--areas`, the mean size is the middle of the limits, and areas are added only while a path or a link load is
over its limit. More areas shorten the paths and cost two masters each.

`wabp plan GRID --output DIR --compare` adds two baselines with the same number of areas, and a proven lower bound of the
worst path for that number. `metis` is METIS on the graph of lines, with this planner's master siting. `hubs` assigns
each substation to the nearest of the best-connected substations, and breaks the size limits on all four grids. The
links of the public grids are derived.

| Grid (substations, areas) | Method | Worst path, ms | Mean path, ms | Worst link load | Tie lines |
|---|---|---|---|---|---|
| Velmora (1,400, 16) | planner | 2.51 (bound 2.44) | 1.44 | 29% | 172 |
| | metis | 4.45 | 1.54 | 23% | 196 |
| | hubs | 3.88 | 1.52 | 23% | 245 |
| case1354pegase (1,206, 13) | planner | 2.16 (bound 2.10) | 1.19 | 49% | 188 |
| | metis | 3.13 | 1.26 | 13% | 125 |
| | hubs | 3.16 | 1.08 | 9% | 121 |
| case_ACTIVSg2000 (1,250, 14) | planner | 2.52 (bound 2.51) | 1.33 | 38% | 330 |
| | metis | 4.42 | 1.24 | 26% | 243 |
| | hubs | 3.52 | 1.13 | 24% | 242 |
| scigrid-de (489, 5) | planner | 2.99 (bound 2.90) | 1.74 | 24% | 67 |
| | metis | 4.33 | 1.71 | 29% | 37 |
| | hubs | 5.01 | 1.71 | 14% | 49 |

`wabp plan --generate N --output DIR`, including all files, on a 32-core AMD EPYC VM under other load (load average
about 30):

| Substations | Time | CPU time | Peak memory |
|---|---|---|---|
| 1,400 (three seeds) | 1.6 to 2.1 s | 3 s | 56 MB |
| 14,000 | 35 s | 54 s | 490 MB |

Memory grows by 2 bytes for each ordered pair of substations.

Routes take the least delay. A scenario's `delay_ms` maps each area's route delays linearly onto that range; without
it, the links' own delays apply.

`bench/planner/compare_predictions.py DIR` compares the predictions with `wabp simulate`. Simulated minus predicted,
over 20 faults on a generated grid of 120 substations and 10 on scigrid-de:

| Normal | Holder crash | Slow standby | Worst cut |
|---|---|---|---|
| +0.02 to +0.03 ms | -0.31 to +0.27 ms | +0.02 to +0.03 ms | +0.02 to +0.04 ms |
