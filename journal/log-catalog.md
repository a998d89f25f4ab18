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
