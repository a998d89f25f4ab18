# Frame packing

## Problem

Between VMs, 120,000 datagrams a second into one master gave 35 ms at p99, and the same bytes in 20,000 gave 3.5 ms. Frames
must share datagrams, yet a frame that completes a decision must not wait. A substation cannot know which frame that is,
because the far end holds the other half of the evidence.

## First screening

Three simulated storms of 200 faults in 120 substations recorded each substation's measurements and the 1,200 frames that
decisions rested on. Each policy was replayed on that record. Frames averaged 300 bytes, so holding every frame still takes
39,800 datagrams a second.

| A frame is urgent if | Datagrams/s | Decisive frames delayed |
|---|---|---|
| always | 120,000 | 0 |
| any terminal is picked up | 98,900 | 3 |
| a terminal points towards its line | 97,400 | 9 |
| any phasor is moving | 64,600 | 0 |
| a phasor changed its slope in the last 3 / 8 ticks | 48,100 / 61,500 | 15 / 2 |
| a voltage falls 0.001 or a current rises 0.02 pu a tick | 53,000 | 0 |
| the same with 0.003 / 0.02 | 47,300 | 0 |
| the same with 0.01 / 0.1 | 42,000 | 29 |
| never | 39,800 | 620 |

The obvious rule, direction, is the worst on both counts. In a storm three quarters of the area point towards some line at any
time, and an overlapping fault makes a decisive end read reverse. What marks a decisive tick is that fault current is still
building up in the one-cycle filter.

## Wrong guess: the screening data was enough

Falling voltage (0.002) or rising current (0.012) was built. New seeds with 40 faults of 100 ohm added to each storm delayed 15
of 720 faults by 1 to 6 ms. At the receiving end of a loaded line, a weak fault makes the current fall or only turn. Second
round, on the running system, 480 faults compared one by one with the unpacked run:

| Variant | Datagrams/s | Faults delayed |
|---|---|---|
| Rise and fall against a low-pass reference (gain 1/4) | 59,600 | 6 |
| The same with a voltage threshold of 0.0006 | 67,000 | 3 |
| Low-pass, coarse thresholds, sensitive rise on terminals that are not reverse | 51,400 | 17 |
| The same, and any movement of 0.03 on those terminals | 55,200 | 3 |
| **Per tick: voltage falls 0.001; current moves 0.012, or rises 0.012 if reverse** | **49,900** | **0** |

More sensitivity did not help; looking at the right quantity did. The datagram rates of this table are derived from the runs'
total datagram counts. Flag changes, bus faults, breaker failures and zones with a trip delay are always urgent, since timers
decide them.

The rule is empirical. A fault that builds up by less than the thresholds, or is unmasked by another fault's clearing while
its own currents fall, can wait up to `max_frame_hold_ms` (6 ms). That never changes the decision.

## Continuations

Half of a line terminal's record is its checkpoints, which change once in 32 ticks. A frame that follows another in the same
datagram omits them, the terminal identifiers, the tick and the epoch. With the first built rule, total traffic fell from 2.99
to 1.39 million datagrams and from 983 to 671 MB in one 10 s storm. Fewer headers explain about 60 MB of that, and continuations
the other 250 MB.

## Repeating earlier frames

`bench/packing/repeated_frames.patch` sends each urgent datagram again with the next one. Mean latency from inception in
simulation, 60 substations, 200 faults for each of three seeds, all on time:

| Loss, bursts of 2 | Without, ms | With, ms |
|---|---|---|
| 0.1% | 13.39, 13.36, 13.48 | 13.38, 13.36, 13.49 |
| 3% | 13.57, 13.94, 13.63 | 13.97, 13.83, 13.74 |

It costs 47% more bytes and gains nothing: the next tick completes the same decision, and arrives no later than the repeat.

## Not built

A second socket for urgent traffic. Urgent datagrams carry their own DSCP, but share the socket. Between VMs the queue
forms in the host's network path, before any socket: [the command trace](many-machines.md) found 0.18 ms at the median
from the kernel's receipt of a frame to the command, while grants took 13 ms to reach the kernel around the missed
faults. A second socket could shorten only the former. That is an inference; the socket itself was not measured.

## Holding weakly urgent frames in an overload

At 200 faults a second nearly every tick is urgent, and each datagram costs the sender, the link emulator and the master 24 us
together. So a prototype let a substation whose recent share of urgent ticks exceeded a limit hold an urgent frame, unless it was
a strong one. One simulated storm of 400 faults in 360 substations, compared fault by fault:

| Share | Hold, ticks | Strong: voltage falls, or forward current rises, pu a tick | Datagrams, thousands | Faults delayed |
|---|---|---|---|---|
| **Never** | | | 1,394 | 0 |
| 0.6 | 2 | 0.003, 0.03 | 1,295 | 4 |
| 0.6 | 2 | None | 1,253 | 28 |
| 0.3 | 2 | 0.01, 0.03 | 1,123 | 10 |
| 0 | 6 | None | 957 | 70 |

Every variant delays decisive frames for a small saving, so none was kept.
