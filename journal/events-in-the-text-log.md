# Events in the text log

## Problem

A control room reads syslog. A master logged only its own alarms and the orders of its HTTP gateway, the latter with ids. Trips and
refusals were only in SQLite, and a substation without an `[admin]` table logged no alarm at all.

## Options

| Source of the events | Cost on the decision thread | Why not |
|---|---|---|
| Query the log every 100 ms, as `wabp decisions` does | None | Silent while the disk is full or stalled, which is when the text log is the only record |
| A callback in the log thread | None | The same: a stalled `fsync` blocks that thread, and a failed disk leaves the entries in its queue |
| **A second queue beside the log's** | One more encoding of each entry, after the command has left | Chosen |

The log thread adds merged entries through a third queue, so a master also reports what only its peer or a substation logged. Merged entries
from before the process started are skipped; otherwise a refill would print the whole history.

One line for each entry would give five lines for a trip, and a refusal that the peer's decision overrides. `FaultTracker` instead runs
the history's own `FaultGrouper` and `summarize_fault` on the recent entries, so a line is a row of `wabp decisions`. Anything but a success
waits 300 ms for entries that would change it. A substation's `no_holder` refusals are left to its own text log: whether one counts
depends on the masters' coverage entries, which only the disk has.

A substation's event thread polls every 500 ms. A semaphore would be prompter, but costs the decision thread a futex call at a trip.
Each line carries the event's own time. Its alarms are those that it has computed for its heartbeats anyway.

## A wrong first version

The master logged every alarm of every substation. One `wabp shadow on` then wrote 121 lines. It now omits the two alarms that only repeat an order.

## The disk alarm

`disk_low` is raised below 1 GiB, or below a tenth of a smaller file system. A percentage alone would raise it with 25 GB free on a disk of
500 GB. It does not make an area `degraded`, because no protection or redundancy is lost yet.
