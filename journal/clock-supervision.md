# Clock supervision by proof

## Problem

0.4.0 distrusted a clock whose offset from its peers exceeded 0.5 ms. Half of a path's asymmetry is in that offset, so 1.2 ms of asymmetry
left no fault on time after 1.3 s, and queues on 10 Mbit/s paths cost 8 of 100. Once [lines measure their own alignment](line-alignment.md),
the network has two jobs left: whole cycles, and the masters' clocks.

## Options

| Option | Why not, or why |
|---|---|
| Only negative delays | Misses a cycle: two ends 8.3 ms off in opposite directions on 9 ms paths, or one on a 17 ms path. It also lets a holder drift by 2 to 3 ms, where 0.4.0 handed over at 0.5 ms |
| Put the proven interval into each record, and wait a cycle where it is too wide | Sound, but delays the faults of distant lines by a cycle with good clocks |
| Keep the old test as a preference between the masters | Asymmetry on one master would remove the hot standby, and two suspect masters need a tie-break |
| Negative delays, plus a limit of 8 ms on a route's own asymmetry | Chosen. Growth of the round trip counts as queueing, so later asymmetry has no limit |
| Drift: one delay falls gradually while the other rises | Chosen for masters only. With two peers and 7 samples a minimum, 5 ms of jitter would condemn substations; a master has a majority of many paths |

Witnesses need no more than that. A witness never grants overlapping intervals on its own clock, and after a restart it waits about 0.1 s
plus 38 ms, far longer than any error that passes. The old test survives as the alarm `clock_offset`.

A proof shows only that one of two clocks is wrong. A majority of proofs would need a master to be off by the median path delay. Any three
proofs would let three drifting substations condemn both masters. So three proofs count only if the offset from most peers is as large.

## What failed

- When a minority of substations stepped back together, both masters gave up authority for 0.3 s (7 of about 300 campaign runs). Minima from before
  and after the step added up to a negative round trip, so every offset was "proof". The limit now uses the least round trip seen, and a
  trusted master ignores substations that distrust themselves.
- With asymmetry, a correcting step can move the offset away from zero. A step therefore also counts as a correction if it restores the
  earlier offset, and any step is accepted after 60 s.
- The thresholds for steps and cycles no longer follow `clock_error_bound_ms`: a large value would have hidden both.
- Still true: if most substations drift together, the masters take the blame.

## Time scale and synchronization

Plain TAI would move every stored and displayed time by 37 s, and need a leap-second table to show them. Absorbing steps of exactly 1 s in
the process fails at the first restart. TAI minus 37 s needs neither, and costs 1 s in displayed times after each future leap second.

A host that loses its synchronization has a [holdover](bugs/time-daemon-restart-stopped-protection.md). One that never had any raises an alarm but keeps protecting: its lines and peers still check it, and test machines and containers
report `TIME_ERROR` with a shared, exact clock. The kernel adds 0.5 ms a second to `maxerror` between updates, so a plain comparison with
0.1 ms would always fail; the alarm looks at the best value of a minute. `systemd-time-wait-sync` has no timeout, so the units use `wabp wait-clock`.

## Details at 4ae4ff9c

From `docs/clocks.md` of that commit.

### Clock supervision

Path delays cannot tell a clock error from asymmetry or queueing. A node distrusts its clock only for these causes:

| Cause | Trusted again |
|---|---|
| Its start | After its peers' first heartbeats, about 0.1 s. One master is enough for a substation |
| A step of over half of `clock_error_bound_ms`, limited to 20 to 50 us | After 0.7 s, if the step reduced the offset from its peers or restored the earlier one; otherwise after 60 s |
| The kernel has lost its synchronization, and the holdover has ended | 0.7 s after it has it again |
| Datagrams arrive before they were sent, by over twice `clock_error_bound_ms` | When they no longer do |
| The offset from its peers exceeds 4 ms, plus half of what the round trip has grown by | Under 4 ms |
| A master only: on most paths, one direction's delay has gradually fallen and the other's risen, by `clock_offset_tolerance_ms` | When they return |

Heartbeats exchange the least delay of each direction every 50 ms, and the offset is half their difference. A node takes the blame
only if its offset from most peers agrees: a substation's from both masters, a master's from most substations. While its clock
is distrusted, a substation reports bad quality, grants nothing and executes nothing, and a master does not bid.

Asymmetry can make a correction look like an error. In its first 60 s, a node therefore also trusts a step after 0.7 s unless its peers had agreed with the earlier reading.
While most substations hear no holder, a master trusts any step after 0.7 s, and any drift; the table's other causes still apply.

A master holds authority only at instants that are granted both on its clock and on that clock without a suspected error. It suspects its offset from most
substations, from twice `clock_error_bound_ms` up to 4 ms, and for 60 s a step or drift that it trusted in one of those two ways.

### Holdover

The kernel reports `TIME_ERROR` while the time daemon restarts or has no source. A trusted clock then stays trusted for up to 60 s, and its node raises
`clock_holdover`. Any other cause of distrust ends the holdover.

The clock is taken to drift by up to 15 ppm, which is 0.9 ms in the end. That error adds to a master's suspected error in both directions, and to the margin within
which a substation releases a staged decision. Authority thus stays exclusive, and a handover takes up to 1.8 ms longer. Each second of synchronization
cancels 10 s of holdover, and its error.

A process that has never seen a synchronized kernel has no holdover. It relies on its peers, and raises `clock_unsynchronized`.
