# The catalog in the log

## Problem

Queries named a record's ids from the current configuration. After a rename or a removal the name was wrong or unknown, after a change of
settings `wabp explain` had no thresholds, and a plan made in a new directory gave old logs and blocks a new meaning without any sign.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Unit | An entry for each zone: about 700 in a large area, of 4 KB each once decoded, in every simulated run | The whole catalog, compressed, in parts that fit a page so that salvage finds them |
| Encoding | The binary codec, where one new setting changes the stored format | TOML with the configuration file's keys, which must stay readable anyway |
| Identity | A time in the entry: a master may boot with a wrong clock, and the catalog must precede every other entry | The content's hash, so both masters and all restarts share one copy. A small entry dates each start once the clock is trusted |
| Choice for a record | By time only, which fails while the two masters differ | The nearest in time whose zone has the decision's hash |

## Logs of another plan

Comparing names cannot tell a rename from a reused id, and a log of 0.4.0 has no names. So a new plan gets a `plan_id`, which its
revisions keep. It is a hash and not a random number, so that the planner stays deterministic. The first version hashed only the ids; the same
grid in other areas then passed, and its blocks would have been ignored, so the owners are hashed too. Two copies of one plan that
were revised differently share the `plan_id`, so ids are also compared by their terminals.

Treating such a log as a failed disk would keep protection running, but without the blocks that it holds. The node exits instead. The
check runs on the log thread, so a stalled disk delays it but not the start. A salvaged log may have lost its catalog and must not be taken
for one of 0.4.0.

## Both copies of a former catalog destroyed

Two of 5,999 campaign runs violated P7 with "lacks 1 catalogs that masters used". In both, the masters had moved to a new configuration,
one lost its disk, and corruption then removed parts of the former catalog from the other: 9 ms later in `mixed` seed 1024072, and 256 ms
later in seed 1012128, where the emptied master was killed again before its refill. No disk or configuration held those parts any more.
The emptied master then merged the surviving references.

The checker already accepted this loss, but only if the emptied master's next archived log had the reference. Here one more restart archived
the log before the refill, and the copy from before the disk loss then counted against the master. The verdict thus depended on when the log was
sampled. Now a disk fault that removed the catalog and all references resets that node's history. In return, a copy that the node held
after its peer's damage counts against it too, which it did not before.

Two product changes were rejected without being built. Dropping references without a catalog would satisfy the checker, but restore nothing and
delete saved entries. A third copy in the substations needs replication in the other direction, for former names and settings after two
overlapping disk failures. Ids keep their meaning without it; docs/internals/log.md states the limit.
