# Shared priority queues in the testbed

## Problem

Each path had a queue of its own, so a master could receive 323 Mbit/s over a link of 155, and no priority could be tested.
The model decided a datagram's fate when it was sent, which a priority queue cannot: a later datagram overtakes it.

## Options

Only the chosen ones were built.

| Question | Options | Choice |
|---|---|---|
| How is priority modelled? | Reserve link time at the send, and charge lower classes afterwards; discrete events | Events. A reservation cannot postpone a datagram that it has already scheduled, so it understates the waits of the lower classes in a burst. |
| Where do the links' queues lie? | At their true offsets along the route; all before the path's delay | Before the delay. Rates and priorities stay exact, and only the receiver's queue follows the delay. That queue can run one shortest path delay ahead, so simulated nodes still run in slices, and the emulator knows a delivery time before it is due. |
| Which links have a queue? | All; those over the planner's load limit | The latter, and the access links of the scenario. All links would cost about ten events a datagram, for waits of microseconds. |
| How do shards share a receiver's queue? | Forward to the receiver's shard; shared memory; one process | One process with a mutex. The sender's recorder needs the delivery time, which forwarding would have to send back. The cost: runs on several machines have no shared queue. |
| When is a datagram recorded? | When it leaves the queues; in the order of sending | In the order of sending, which the frame traces and the claims rely on. A datagram on a path of over 100 ms bypasses its receiver's queue, so that it holds up no record. |

## Measured

Simulated, 120 substations, 20 faults in 1 s, seed 41, before frames were coded in blocks. The time to simulate was 7 to 8 s in each case.

| Access, substation / master, Mbit/s | On time | From inception, p50 / max, ms | Into the primary: mean / busiest second, Mbit/s | Inbound drops |
|---|---|---|---|---|
| None | 20 | 13.9 / 24.0 | 276 / 366 | 0 |
| 34 / 622 | 20 | 16.0 / 24.2 | 276 / 367 | 0 |
| 10 / 155 | 20 | 31.2 / 43.5 | 127 / 150 | 34,835 |
| 2 / 45 | 3 | | 42.5 / 42.5 | 85,389 |

"On time" hides the queues on the way to the master; only the time from inception shows them.

## The checker's exemption

A superseded refusal of a healthy zone was excused if any datagram from a master to that substation was dropped in the whole run, which
with 0.1% loss is always. The record now has an interval for each drop and each wait of 10 ms on a path that is not cut, merged over gaps of up to 20 ms.
The exemption needs one between the window's start and the refusal, and the report counts its uses. None of the runs above used it.
