# Zones from a node-breaker model

## Problem

Release 0.6.0 gave each branch end one breaker and one CT, and refused ring buses, breaker-and-a-half stations and loaded tertiaries.
Three such variants of a 12-substation pilot grid did not plan. Any new derivation had to leave the ids, node files and hashes of existing
plans unchanged.

## One derivation

Buses that only disconnectors separate form a group (`grid/node_groups`). A group where a branch ends without its own breaker is a
junction, and lies in that branch's zone. Any other group is a bus zone. A breaker-failure zone is the union of the zones on both sides.
A grid without switches has groups of one bus and no junction, so the same code gives the old result: four grids planned before and after
differed only in their random keys, and the same four planned by 0.6.0 needed no new file.

| Option | Why not |
|---|---|
| Renumber the zones densely, one for each connected component | The testbed indexes zones by branch and bus in about 100 places, and ids follow that order. A node inside another zone keeps an empty zone instead, which is never deployed |
| A zone of its own for each stub, on the id of the stub's bus | The first plan. It makes a position input decide which differential runs, so one wrong contact could trip a healthy stub under load. The line's sum holds in every position, so positions only select among its breakers |
| Several branches in one zone, such as a line and a transformer without a breaker between | The sum would hold, but the zone has no single impedance, owner or id. It is refused by name |

A disconnector is classified by the breakers and feeders on its two sides. With none on the branch's side it is a line disconnector.
With at most one on a side it isolates that breaker, and its position is not read. Any other moves a zone's boundary. Planning such a
station by its normal positions was rejected: after a bay transfer both bus sums are wrong, and load alone can trip them. See [double-busbars.md](double-busbars.md).

## Ids

A branch's records carry no digest of its breakers, because a branch with other ends used to be a new zone. With listed breakers a line can
keep its buses and gain a CT, as when a feeder joins its node. A master with the old file would then sum two of three CTs and trip a
healthy line.

| Option | Why not |
|---|---|
| A new id for the zone | It loses the line's blocks and override, and renews the far end's breakers too |
| Ids of listed breakers by name alone | The old master keeps getting records for its old, now incomplete, zone |
| Chosen: a terminal's identity includes the breakers and feeders of the junctions on both sides | Those breakers' blocks must be lifted for the revision, which the planner already enforces |

Each version of the substation's file then feeds only the masters of the same version.

## Polarity

A terminal's current is positive away from a busbar. When a line is taken out of a diameter, its node becomes a busbar, and the direction of
the middle breaker can turn although no wire has moved. A note in the change report would leave a reversed CT to the reader's attention.
Always measuring from `from` to `to` needs a second terminal, with its record and its VT, for half of the busbar breakers. Chosen: the
revision negates the input's `scale`, and says so.

## What went wrong

- The latency prediction crashed on the first empty zone. No bus had been without a terminal before, as every island got an infeed.
- Derived loads and infeeds would have landed on the nodes between breakers, each adding a feeder breaker that does not exist. They now avoid nodes of switches.
- Of 400 random stations, 43 gave a file that the daemons' validation rejected: a line whose only breaker leads to another line needs `ends`, although
  that end has one CT. The generated layouts never have that shape. Afterwards 296 planned, verified and replanned without a change, and 104 were refused by name.
- The breakers of 13 faults, each also with a stuck breaker, were written down from the diagrams before any run. The planner matched all, and the simulation
  all but the two on the tertiary's bus: the test had injected ground faults behind a delta, which draw no current. They are phase faults now.
- In 359 simulated faults of 36 random grids, with isolators, feeders at junctions and sectioned double busbars, nothing healthy tripped. Seven were refused and two late, all in
  transformers, most with three windings and a generator on the secondary. In the one that was explained, the tap tracker's error bound stood at twice the through current.
  A small grid shows it for 3 of 5 bolted three-phase faults with three windings, and 1 of 5 with two. The cause was not traced further.
