# Command retransmission and forwarded evidence

## Problem

With 0.1% loss in bursts of mean length 2, k copies on one path are all lost with probability 0.001 x 0.5^(k-1). A line has two
ends, so 0.2% of faults lose a first copy. That is above the 0.1% that p99.9 tolerates.

| Schedule | Consequence (calculated) |
|---|---|
| One copy a millisecond | p99.9 above the path delay is 1 to 2 ms. A path of 13 to 14 ms gets two timely copies and misses 0.1% of its faults |
| Every 0.1 ms throughout | Meets both, at up to 180 copies for each target and as many relays and breaker log entries |
| **Doubling from 0.1 ms, capped at a tenth of the path's slack and at 1 ms** | Five copies within 0.8 ms, and at least ten timely copies down to 1 ms of slack |

The slack comes from the one-way delay that clock supervision already measures. A target that the holder does not hear is
reached only through the peer, with unknown slack, so it gets the 0.1 ms interval until the deadline.

## Wrong guess: evidence needs forwarding only once

Forwarded evidence looked like a redundant path, so it was sent once. When the holder is cut from one end it is the only path.
The class "one master cut from one end" gave 99.95% on time in 6,000 faults, and one of the three misses was that single lost
datagram. It is now repeated every millisecond until every target has answered.

## Local refusals

A substation must report a fault that no master will report. "Have I heard a holder lately" fails when the holder dies just
after its heartbeat. Heartbeats therefore name the interval of that substation's frames on which the master has durably
reported, and the substation logs what no heartbeat covers. Three faults of the first version:

- It kept one suspect window for each pickup. A second fault during one long pickup, with both masters down, went unreported
  (two campaign seeds). Windows now follow each other for as long as the pickup lasts.
- It waited 250 ms. With both masters' disks slow, 40 faults that all tripped on time produced 1,985 refusals. It now waits up to
  2 s while a master shows that it has the frames.
- A backward clock step flushed the suspects at once, and the other end then tripped 6 ms after the refusal.

## Newer evidence after a rejection

In a rolling upgrade from 0.2.0, about 2% of faults were lost because the substation's rule rejected the first tick that the master's rule accepted. A later
tick under the same window and deadline is safe: the substation verifies it as it would from a master of its own release.

| Option | Result |
|---|---|
| Follow up after each rejection | Takes three path delays, so it helps only under 5 ms. |
| Always retransmit the latest evidence | Helps on any path, but changes every decision's work for a rare case. |
| **Follow up, and then use the latest evidence for 24 hours** | At most the first such fault of each master's process needs the round trip. |

With substations whose rule needs 4 ms longer, the area test trips three of three faults, and it fails without the change. It was not measured with two real
releases. A fault that the other rule never accepts is still lost.
