# Permanent ids and revisions of a plan

## Problem

Ids were indices into the input's rows. One line added to a grid of 25 substations changed 185 of 192 zone ids. Logs and orders hold
only ids, so a maintenance block moved to another breaker, the blocked one tripped, and an old fault read as another line's. Planning
again also dropped overrides, operators and addresses, and one new substation in a large case moved 21 of 30 masters.

## Where the permanent ids live

| Option | Why not |
|---|---|
| A hash of the name | 16-bit node ids collide, 0.4.0's ids must stay, and a rename changes the id |
| Sparse ids throughout `Plan`, with tombstones or an id-keyed container | About 100 places in the testbed and the checker index arrays by id. Each missed one fails only on a revised plan, which few tests use |
| Chosen: `Plan` stays dense, and one pass over the described structs applies a registry to the node files | Two meanings of `NodeId`. `planner/permanent_ids.hpp` marks the boundary; the map and key rotation also cross it |

An empty registry issues ids in 0.4.0's order, so an old plan needs no migration. An element is its name and its position (a bus's
substation, a branch's buses). One that returns gets its ids back, which also lets the simulator remove and add an element against one
fixed topology.

Names were less stable than expected. MATPOWER's parallel circuits are numbered by row, so a new one that is listed first takes the old
one's name. Refusing that stopped 1 of the first 8 random trials. They are now traced by impedance, and only an ambiguous one with a block or
an override is refused. MATPOWER's positions and links are derived from the whole graph, so they are kept too.

## Few new files

Three things made a change spread over the area:

1. Each substation listed every other. Any can become a witness, and a witness needs a key and an address for each substation.
   A fixed pool of witness candidates would weaken every area for good. Keys derived from a secret of each witness leave the addresses
   and key rotation unsolved. Chosen: a newcomer is known to the witnesses, one spare and its neighbors, and has no vote until the
   next full rewrite. Listing it among the tie substations needed no change to the authority protocol, and leaves the voters' majority
   unchanged while the masters' files differ. Two spares would make exactly 10 nodes for a substation with two lines, with no room for item 3.
2. A line's far end held the whole breaker list of the near bus's breaker-failure zone, so each neighbor of a changed bus got a new file and,
   worse, a hash mismatch. It now holds and verifies only its own. The hash of such a zone omits the breakers; history accepts the old hash.
3. `has_source` changes along a radial chain that a new line closes: a substation between the buses 10 and 21 of case1354pegase gave 13.
   That was first accepted; [local-file-changes.md](local-file-changes.md) removes it.

In 50 random trials on case1354pegase no id changed and no master moved. A line gave 2 substations new files in the median and at most 9
(a new far end of a tie line is a newcomer too); a substation with two lines gave 9 and at most 10. Files of 0.4.0 differed from the new ones
only in item 2 and in the order of areas, which made the first revision rewrite all 1,206. Comparing normalized configurations left 8.

## The rollout

A replacement with other terminals used to discard its predecessor's measurements. With faults 12 to 19 ms after such a replacement, 7 of 56
were refused in seven seeds, and none after converting the snapshot by id.

The order of the rollout follows from P2. A master decides on a bus only with a record of each terminal that it knows. If a substation
with a new terminal went first, the old and the new master would both decide, with different breakers; for a removed terminal it is the
reverse. A breaker-failure decision needs only one record, so between the two masters' restarts its breaker sets can still differ. The
substation executes only its own set. Closing that gap needs a rule that works for a tie line's owner, which does not see the bus.

In the campaign, a removed tie line first made the checker demand coverage of a far end that the area no longer served (2 of 100 runs).
The scenario now cuts that path, and the history takes each period's substations from its catalog.

Three of five mutants first survived. They only make faults late, which is no violation without `--strict`, and two needed an aimed fault.

## Rules of a revision, and rollouts under load

As the manual stated it at 4ae4ff9c.

| | In a revision |
|---|---|
| Ids of nodes, areas, buses, terminals and zones | Follow the element's name, in any letter case and Unicode form. A removed element's ids go to no other; it gets them back if it returns. A branch with another end, or a bus in another substation, is a new element. When a breaker or feeder joins or leaves the node of a branch, all breakers around that node are new elements |
| Keys, addresses, constraints, the trip delay, overrides, operators, shadow mode, timers | Stay. `--addresses` needs rows only for new or moved nodes. `--first-port` moves all nodes, unless one has that port |
| `[equipment]`, `[admin]`, `[substation.measurement]`, `[runtime]` except `key_file` | Stay. Renamed buses, terminals and disconnectors are renamed there too, an input's `scale` is negated if its breaker's positive direction turns, and the order of a GOOSE trip data set is written out before the terminals change. A removed terminal's boolean becomes spare until it returns |
| Derived positions, links, infeeds, substation names and frequency | Stay. Only a new substation gets new ones |
| Areas, tie-line owners, master sites, witnesses | Stay, unless constraints are violated that were met. The planner then tries another area for a new substation, other witnesses, other sites, and moving single substations, in that order. It partitions anew only if that alone removes the violations, or with `--repartition` or another `--areas` |

`--rename OLD NEW` declares that a substation, bus, line, transformer or switch has a new name, and keeps its ids, blocks and
overrides. Buses, branches and switches whose names contain that of one of their substations follow its rename. A branch with other ends cannot be renamed:
it gets new ids. Elements that share a name, as unnamed parallel circuits do, are numbered by row (`A`, `A-2`). A revision tells such
branches apart by their ends and data, so sorting the rows changes nothing. Identical circuits keep their order.

`bench/planner/revision_benchmark.py case1354pegase.m DIR` adds a random line, and then a substation with two lines. No id changed and no master moved:

| Connected buses | Substations with new files for the line: median, most | For the substation |
|---|---|---|
| With a common neighbor (`--trials 200`) | 2, 9 | 9, 9 |
| Any two of one voltage (`--trials 100 --distant`) | 8, 8 | 9, 9 |

`build/tests/end_to_end_tests --gtest_filter='RollingChange.*'` follows these procedures on 14 real processes in a storm,
and requires that wabp clears every fault. `WABP_PREVIOUS_PROGRAM_DIRECTORY` names older programs to upgrade from. They need
the same wire version, and with another fault rule that test can fail on a rejected command.

`GridChange.*` adds a line and a substation to 27 running processes in the same way. In virtual time, a scenario's
`[grid_change]` does so under the real deadline and the promise checker. With all 1,232 nodes of
case1354pegase and 20 faults a second in the changed area, all 180 faults were on time during a line's removal and addition, and all 391
during and after a substation's addition. Its removal, which reaches every node of two areas, did not end within the scenario's 17 s; 1 of those 369 faults was
refused when the last 75 nodes were restarted at once.

`bench/rolling/grid_change_benchmark.py case_ACTIVSg200.m DIR --seconds 130 --seed 2` removes a line and a substation from 114 real processes and
adds them again, with 20 faults a second and the real deadline. The 32-core host had a load average of 30 to 64 from other work.

| Run | On time | Longest host stall |
|---|---|---|
| Rollouts, masters restarted without the second's wait | 2,600 of 2,600 | 8.7 ms |
| Rollouts | 2,599 of 2,600; one was late during the removal, at a needless handover | 16.3 ms |
| `--control`, without rollouts | 2,600 of 2,600 | 15.4 ms |

A replacement waits for a quiet moment, so in that storm the removal took 80 to 90 s, the line 2 to 5 s and the substation 11 to 16 s.
