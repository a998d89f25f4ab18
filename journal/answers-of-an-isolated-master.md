# Answers of an isolated master

**Problem.** The [check under load](random-check-under-load.md) asks single masters too. Two of their answers were wrong, and both seeds reproduce them.

## A lifted block in the status (`clocks`, 4100043)

A clock error over 1 s makes every datagram stale in both directions, so the master misses the unblock that its peer confirms. The clock is incidental: a partition does the same.

| Option | Verdict |
|---|---|
| Raise `orders_unknown` with `clock_fault` | Misses the partition, and is wrong for a small error, under which orders still flow |
| Raise it whenever too few substations are reachable | With both masters connected and the substations down, no order can be confirmed, so the list is current |
| Raise it if the peer does not answer, and the connected substations miss some write quorum (chosen) | Every confirmed order is at the peer and at a write quorum, so either contact delivers it |

Only the status changes; the master obeys the same orders as before. With both masters' answers, the area's list now comes from one without that alarm.

## A tripped fault shown as refused (`losses`, 4300056)

A partition separated the standby from the holder and from both ends of a line from 0.5 to 6.9 s. The holder tripped the line at 5.79 s. The standby saw the disturbance at other substations, and logged its deferred
refusal (`missing_frames`). Its answers read `refused` until the partition healed.

**Wrong guess:** that the log had not merged its peer's. `logs_merged` was true, because it only says that a merge took place since the start. A rule on that flag would have changed nothing here, and would have
hidden the true refusals of a lone holder.

A row now reads `unconfirmed` if only one log is readable, all its refusals are deferred ones of one master, and the peer's coverage entries do not include the window. Those entries follow the peer's decisions in the
replicated log. The holder's refusals and those of substations are unchanged. The cost: a master that is alone and without authority shows its refusals as `unconfirmed`, since it cannot tell a dead peer from a partition.

**That rule was too narrow** (`losses`, 7100039). One end was cut off together with the standby and logged `no_holder`, while the holder tripped the other end. The row then had two reporters, and read `refused`.
A substation's refusal says as little about the peer as the standby's does, so it no longer ends the doubt. The cost: from one log alone, a fault during an outage of both masters reads `unconfirmed` with the reason `no_holder`.
