# Judging a run whose machines really fail

## Problem

With 0.6.0 on six hosts in network namespaces (12 substations, 30 faults), a killed host ended the run with exit status 3.
A partition of 1 s gave 26 violations of P4 for a substations' host, and 18 for the coordinator. None was the product's:
the record showed the emulator's scheduled deliveries, so the checker believed that every datagram had arrived. No
run could therefore test a real power loss, and among 1,000 machines one failure wasted the whole run.

## Finding outages

| Option | Verdict |
|---|---|
| Infer them from the product's missing traffic | Rejected: a silent daemon would excuse itself |
| Use the control connection | Rejected: it sees only the path to the coordinator, and no one-way or pairwise cut |
| Heartbeats between all hosts of an area | Rejected: 2,400 datagrams a second into each one-core host of an area of 120 |
| Heartbeats between masters' hosts and the hosts that they serve, and between distributors and their substations | Chosen: 60 a second at a substation, and 2,400 at a master, which receives 59,000 others in a storm |

The interval is 50 ms and the threshold 200 ms, so three lost heartbeats are no outage. The monitor reads kernel timestamps
once an interval and never wakes for an arrival. It is a process of its own, because the agent can block on a node's disk.
Each direction is noted by its receiver. The price: shorter outages, and cuts between a witness and another substation, are not seen.

## Judging them

`RunFacts` turns each outage into the injected failure with the same effect, so no promise has a second set of rules. Appending
events to the record was the first idea. It fails when the scenario restarts a node whose host is dead: that event would end the
outage. The timeline therefore takes the union of both.

A lost host differs from a killed process in one way: it acts for a while after its record ends. Treating it as unobserved for the
whole run, as 0.6.0 did for a missing master, disables the check of majorities for good, since any substation may be a witness. The
heartbeats bound that time instead: nothing that the host did matters after its peers last heard it. In the tests it is under 600 ms.
Within it, grants, commands and executions may be missing. Outside it, every rule applies.

The streamed prefix of a lost node's log is stored as an archived log. That needed no new rule, and gave two checks: a host that
rejoins with its disk must still hold that prefix, and the peer of a master that never returns must have copied its decisions.
A mark of saved entries has no time, so it cannot be checked against a peer whose disk is lost; the confirmations are.

**Two exemptions were too wide at first.** A fault without a report during an outage of the feed counted as unobserved. But the masters
must show a gap then, and always did, so the exemption could only have hidden a defect. And any breaker-failure stage during such an outage
was excused, which would have hidden a substation that trips on stale measurements. Now the trip signal must really have been late or lost.

## The control plane

- **Resuming.** TCP survives a partition, but backs off, so by its doubling timer a partition of 30 s would delay actions for 20 s more.
  Connections now close after 2 s of silence. Both sides count messages and send again what the other lacks.
- **Rejoining** reuses that: a new session gets all of its host's requests again, and applies them to nodes that have not started yet. A flag
  for rejoining was rejected, because forgetting it would erase the disk under test. A marker file with the run's identifier decides instead.
- **Actions are sent 25 ms ahead.** A broadcast to 1,000 connections on loopback took 15 to 25 ms on an overloaded machine, so that is barely enough for a change of the network, which every host gets. More notice would resolve `holder`
  too early, and pass the grid simulator's lookahead of 45 ms, so that `on = "fault"` would gain nothing. Separate notices for each kind of target would
  reorder a kill and its restart. An action that is over 20 ms late marks its node as unknown until then. Moving the event's time instead is wrong for a
  master that has already killed itself at a trigger.
- **A failure is reported 300 ms late.** When all processes of a host are killed, the agent might otherwise report the first deaths as crashes.
- **The sequencer has its own process.** Stopping the launcher for 800 ms made a run invalid, and now leaves it valid. Two tests stalled the simulator by
  stopping the launcher. I moved one and overlooked the other, which then failed.

## Clocks

An offset over 2 ms refused the whole run, and a smaller one raised the bounds of every area and the checker's tolerance for all. The bounds are now
for each area, and only the host is refused. After a step in mid-run, a host's record has no true times. Translating them was rejected: the emulator's queues and
the feed follow the stepped clock too, so the nodes would see a failure that no real station has. The host discards its pending chunk, kills its nodes and leaves.
The step is found against the monotonic clock. The probe's estimate would also find a slow drift, but under congestion its bound has reached 69 ms on good clocks.

## Results

`tests/end_to_end/host_failure_test.cpp` has ten hosts on the elastic clock. One host is partitioned for 1 s, and killed 3 s later:

| Host | Violations | The same record without its outages |
|---|---|---|
| A master's | 0 | 20 |
| A witness's | 0 | 4 |
| Substations' | 0 | 39 |
| The distributor's | 0 | 37; it is 0 while the sequencer's own `feed_stall` events remain |

Each record is also changed to show a healthy trip, a claim without grants and a trip without a command, before the kill and, where trips continue, after it. The checker finds them all.

A script then drew one to four failures for each of 64 runs of 9 s, with 20 substations or two areas of 12 on the same ten hosts: full, one-way and pairwise partitions of 0.25 to
4 s, stalls, kills, and restarts with and without the disk, a third beside injected restarts. No run had a violation, with or without the hosts' own records. One was invalid,
because its storm found no energized line in a grid of 12 substations. One fault in all was unobserved. The first 24 runs preceded the narrower exemptions.

All of this ran on one machine. No real power loss, which also drops unsynced writes, and no run on many machines has been tried.

## Open

- The coordinator's death ends a run, because only it has the ground truth.
- A trigger that is armed on a lost host never fires, and makes the run invalid.
- A clock that drifts in mid-run widens the tolerances of its areas, but does not remove its host.
- The largest lateness of any host still sets the delivery tolerance of all areas.
