# Frame packing

[Record blocks](record-blocks.md) have replaced continuations and the 6 ms hold. The urgency rule remains.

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
| Per tick: voltage falls 0.001; current moves 0.012, or rises 0.012 if reverse (kept until 0.2.0) | 49,900 | 0 |

More sensitivity did not help; looking at the right quantity did. The datagram rates of this table are derived from the runs'
total datagram counts. Flag changes, bus faults, breaker failures and zones with a trip delay are always urgent, since timers
decide them.

The rule is empirical. A fault that builds up by less than the thresholds, or is unmasked by another fault's clearing while
its own currents fall, can wait up to `max_frame_hold_ms` (6 ms). That never changes the decision.

## The burst at inception

That rule looked only at the mean. Counted by kind in a simulated storm of 120 substations, the holder exchanged, a second:

| Received | | Sent | |
|---|---|---|---|
| Frames | 52,400 | Bids | 9,800 |
| Grants | 9,800 | Heartbeats | 2,400 |
| Appointments | 1,200 | Nominations | 1,200 |
| Acknowledgements | 700 | Commands with their copies; relay requests | 670; 670 |
| All else | 900 | All else | 800 |

Over 10 ms it received 127,000 a second at p99, because most of the area is urgent for the whole cycle in which a fault
builds up. Only frames matter, then. But a strong fault is decided in its first ticks, and a slow one is resistive, which
shows at any distance as a voltage that lags. I replayed rules on that storm's measurements and on 10,434 frames that
decisions rested on, from storms with added faults of 50 to 200 ohm and saturated CTs. The replay ignores the size limit
of a datagram, which adds about 10,000 a second.

| A frame is urgent if | Datagrams/s, mean | p99 over 20 ms | Decisive frames held |
|---|---|---|---|
| The rule above | 42,000 | 96,000 | 63 |
| It holds, and a slope changed in the last 5 ticks (same thresholds) | 40,500 | 90,000 | 82 |
| A voltage lags, steps or is low, or a forward current rises | 32,200 | 63,000 | 55 |
| Or a current's slope changed in the last 2 ticks | 33,500 | 65,000 | 19 |
| **Or a voltage's slope did** | **34,200** | **66,000** | **10** |

The second row failed because differencing twice doubles the noise. I had assumed that the old rule held no decisive frame;
the larger sample shows that it did, mostly at an end that barely sees the fault. The thresholds that were built are a
little higher than those of the last row, and follow a random search on the same data. On eight fresh seeds, each fault
compared with the unpacked run:

| Rule | Storm faults delayed, of 2,878 | Mean delay | Added faults delayed, of 600 | Mean delay |
|---|---|---|---|---|
| Old | 13 | 0.023 ms | 28 | 0.17 ms |
| New | 1 | 0.006 ms | 14 | 0.07 ms |

In the storm counted above, frames now take 47,100 datagrams a second, repeated first frames included, and the p99 of all
received datagrams is 93,000.

The longest delay in the storms was 16 ms with either rule, more than a frame is held; it was not traced. All of this uses the
simulator's linear filter ramp. A Fourier estimator's slope changes throughout the ramp, so its burst will shrink less; that was
not measured. What remains is mostly bytes: the largest substations fill a datagram every tick or two.

## Continuations

Half of a line terminal's record is its checkpoints, which change once in 32 ticks. A frame that follows another in the same
datagram omits them, the terminal identifiers, the tick and the epoch. With the first built rule, total traffic fell from 2.99
to 1.39 million datagrams and from 983 to 671 MB in one 10 s storm. Fewer headers explain about 60 MB of that, and continuations
the other 250 MB.

## Repeating earlier frames

`bench/packing/repeated_frames.patch` (in release 0.6.0) sends each urgent datagram again with the next one. Mean latency from inception in
simulation, 60 substations, 200 faults for each of three seeds, all on time:

| Loss, bursts of 2 | Without, ms | With, ms |
|---|---|---|
| 0.1% | 13.39, 13.36, 13.48 | 13.38, 13.36, 13.49 |
| 3% | 13.57, 13.94, 13.63 | 13.97, 13.83, 13.74 |

It costs 47% more bytes and gains nothing: the next tick completes the same decision, and arrives no later than the repeat.

## A second socket

`bench/hosts/urgent_socket.patch` opens a second socket on the master's port. A socket filter steers datagrams with the
urgent DSCP to it, and the master reads it first. The patch also makes the emulator keep the DSCP, which it otherwise drops.

On 122 machines it had 1,945 of 2,000 faults on time against 1,901, and led in four of [five pairs](many-machines.md). It
stays a patch because that gain is not attributable. In three pairs the bare probe, which uses neither the socket nor the
DSCP, was also late less often (0.3 against 0.6%). In the other two, no miss without the patch was due to the master's backlog, which is
all that a second socket can shorten. It is worth trying where a master is short of processor time.
