# Record blocks

The [codec](block-codec-speed.md) and the [choice of urgent records](urgent-records.md) have since been replaced.

## Problem

In a storm of 20 faults a second on 120 substations, each master received 64,800 datagrams and 355 Mbit a second, more than an
STM-1 link carries. On access links of 10 Mbit/s for substations and 155 for masters, 87 of 160 faults were on time, at 34 / 65 ms
from inception (p50 / p99) against 14 / 19 on ample links.

All figures are simulated, include UDP and IP headers, and come from `bench/packing/compare_traffic.py`. Tuning used 4 s of
`bench/packing/storm.toml` with seeds 901 and 902.

## The floor

606 terminals make 606,000 records a second. In blocks of 16 ticks a line end takes 10.4 bytes a tick and another terminal 7.7, of
which 4.3 are the noise of six mantissas. With one datagram for each substation and period, that is 7,500 datagrams and about
58 Mbit a second. Leases and heartbeats added 13,000 and 19. So no lossless format reaches 45 Mbit/s, and 90 leaves 13 for all urgent frames.

## The codec

A first prototype listed each field by hand in a table of columns. Three fields were added to the record while this was written, so
the codec now walks the record by reflection, and one template is both encoder and decoder. The third new field needed no edit. Two
things are still named: the checkpoints, and a first field called `exponent`, whose changes rescale the predictors instead of the values.
`tools/audit/record_blocks.py` is an independent decoder and does list the fields.

The first run gave 152 Mbit/s, where the prototype had 95. The record had grown since. Bytes a tick of a line end:

| Field | In a block of one tick | In longer blocks |
|---|---|---|
| Currents | 15.5 | 7.2 |
| Checkpoints | 26 | 3.0 |
| Samples | 9.1 | 3.1 |
| Voltages | 4.5 | 4.4 |
| All | 61 | 18.6 |

Two-core records have voltages at only one tick in ten, and are zero otherwise, so each was two full-scale residuals. An aggregate's
default values are now left out of its columns, as those of an optional are. The samples have a predictor for a sinusoid, and one for a
row that repeats the previous tick's row before it; I did not measure those two alone.

## Tags

A tag on each record would be 8 of about 18 bytes. One tag covers a block instead, and a command carries the block. A master keeps the
latest 64 blocks of each terminal that another substation verifies, beside the decoded records, so the decision engine is unchanged.
Logs keep their encoding with an empty list of tags, and so need no migration.

Each tag names its verifier, at 2 bytes, so that a command carries one tag for each block instead of three. An incompressible record falls back on the
encoding of logs, which bounds a block. Eleven incompressible checkpoints of four remote CTs still exceed a datagram, so
`kMaxTripDelayOfLargeZone` stays.

## What goes at once

Each row adds to the one above. Seed 901, 80 faults; the first two rows also have seed 902.

| Step | Ample links: datagrams/s, Mbit/s | 10 and 155 Mbit/s: on time; p50 / p99, ms |
|---|---|---|
| Before | 64,800, 355 | 87 of 160; 34.1 / 65.0 |
| Blocks; every line end at each urgent tick; two copies | 41,700, 152 | 124 of 160; 21.4 / 52.7 |
| Defaults left out; ends that point at the fault `urgent`, the others `routine` at every second tick; far-end records `critical` | about 39,000, 120 | 79; 16.3 / 27.4 |
| `urgent` for only 6 ticks | 34,000, 118 | 79; 16.4 / 29.6 |
| Periodic frames `bulk` | | 79; 16.4 / 27.5 |
| Direction from slopes, for overlapping faults | | 79; 16.6 / 28.7 |
| Distance element at 0.006 pu a tick instead of direction; copies `bulk` | 37,400, 122 | 80; 15.3 / 21.4 |
| At 0.012 | 35,500, 120 | 80; 15.3 / 20.7 |
| **At 0.02** | **34,500, 118** | **80; 15.0 / 20.0** |

In the second row, the late trips were withheld by the interlock: the records between a line's ends waited behind frames.

I guessed wrong twice about the remaining tail. Moving periodic frames to a lower class changed nothing, because the decisive frames
did not wait behind them. Every slow fault overlapped another, so I then blamed the latched direction, and that changed nothing either. A
dump of the datagrams showed that the decisive ends had been `urgent` all along, together with five of a hub's seven line ends and much of the
area: on a meshed grid, half of all ends point towards any fault, and their currents rise. The class was full. Direction does not
say how far away a fault is, but the change of the voltage at the line's far end, computed from the local slopes, does.

The sender needs no link rate. It paces by tick and marks by class, and the routers shed. An end that the distance element misses goes at
the next even tick, so a weak fault is at most 1 ms later on ample links.


## Two defects that the tests found

A standby refused a window that the holder had tripped, without any loss. The two halves of a split block had fallen into two
datagrams, jitter swapped them, and a master remembers a gap of over 8 ticks even once it is filled. A terminal's blocks now stay in one datagram.

On 10 Mbit/s, the interlock waited 4 ms longer than on ample links, and withheld 1 of 80 trips. A command now has about 500 bytes, and its
15 early copies and relays filled the target's link ahead of the far end's records. With all but the first copy `urgent`, that wait went.

## Results

With the smaller lease messages, which took about 5,000 datagrams and 9 Mbit a second off every row. "Before" is the same product without either change.

| Into the busier master | Seeds | Before: datagrams/s, Mbit/s | Now | Target |
|---|---|---|---|---|
| Storm | 7001 to 7003; before, 901 and 902 | 64,800, 355 | 30,700, 116 | 30,000, 90 |
| Storm from waveforms | 7001 | 81,000, 398 | 42,800, 143 | 45,000, 130 |
| Idle | 7001; before, 901 and 902 | 19,300, 45 | 14,200, 27 | 15,000, 22 |

| Access links, Mbit/s | Seeds | On time | From inception, p50 / p99, ms |
|---|---|---|---|
| Ample | 7001 to 7003 | 240 of 240 | 14.6 / 19.5 |
| 10 and 155 | 7001 to 7003 | 240 of 240, no refusal | 15.9 / 28.5 |
| 2 and 45 | 7001 | 19 of 80. P4 is violated: 453 refusals of healthy zones, 13 gaps | 57 / 76 |

The tuning seed's p99 was within 1.2 ms of ample links, and the fresh seeds' is not: 7 of their faults are 5 to 15 ms later, four of them at one substation.
I did not trace them. A hub whose line ends miss the distance element's threshold, and so wait in a full `routine` queue, would explain it.

In `bench/packing/weak_faults.toml` (seeds 901 and 902), 16 of 354 faults were over 1 ms later, against a target of 0.5%. Thirteen of them lost one tick
to pacing, 1.0 to 1.2 ms with the jitter. The mean did not change. I kept pacing because these faults take 17 ms or more anyway; its gain was not measured alone.

| On time of 160; 30 substations, seeds 911 and 912 | 0.6.0 | Before | Now |
|---|---|---|---|
| 5% loss in bursts of 5 | 160 | 160 | 157 |
| 20% in bursts of 1 | 160 | 160 | 159 |
| 20% in bursts of 5 | 160 | 157 | 153 |
| 20% in bursts of 50 | 143 | 122 | 125 |

This is worse than 0.6.0. Half of the misses in long bursts are the persistence interlock's, which 0.6.0 lacks. But the model counts a burst in datagrams, so with half as many
it lasts twice as long, and one lost periodic frame is now a long gap.

With the interlock bypassed, 616 of the 640 were on time instead of 594 (0.6.0: 623), so most of the loss is the interlock's. Repeating the far end's backlog at each tick gave 610, at four times its datagrams; that is not merged.

## On real processes

The simulator charges a master no time for decoding, so every figure above hides this. Storms of 400 faults in 20 s on 120 substations, seed 88101, on otherwise idle 32-core VMs. Each pair of columns alternated on one VM.

| Three runs each | ca42e91 (0.6.0) | 4a27a39 | 927992c | 4a27a39 without `mlockall` |
|---|---|---|---|---|
| On time | 400 / 400 / 400 | 400 / 399 / 400 | 399 / 399 / 399 | 392 / 395 / 395 |
| Handovers | 0 / 0 / 0 | 22 / 18 / 13 | 1 / 0 / 1 | 46 / 28 / 38 |
| Last required frame to command sent, p50, us | 38 / 33 / 33 | 198 / 101 / 88 | 54 / 49 / 49 | 401 / 341 / 356 |
| Mean above the path, ms | 0.32 / 0.28 / 0.28 | 0.78 / 0.56 / 0.67 | 0.39 / 0.33 / 0.36 | 1.15 / 1.01 / 1.11 |
| From inception, p50, ms | 15.6 / 15.5 / 15.5 | 15.9 / 15.8 / 15.7 | 16.7 / 16.8 / 16.9 | 16.5 / 16.2 / 16.3 |
| All traffic, MB | 1,798 | 818 | | |

The second VM had more steal time. The first guess, the new `mlockall`, was wrong. The stalls of 9 to 18 ms come in pairs, at the same faults in every run, which suggests that both masters are
saturated at a storm's peaks. A profile of the simulation is flat, with the block decoder's functions spread through it. The decoder is the likely cause, but no commit between 927992c and 4a27a39 was timed alone.
[master-load.md](master-load.md) has the profile and the repair.

## Not built

- **Four copies of a command.** Loss is already where this format is weakest, and commands are under 2% of a master's input. They keep their schedule.
- **A lossy step.** The currents' noise is about 10 units, so their three lowest bits carry nothing. Dropping them would save an estimated
  2.6 bytes a record, or 13 Mbit/s. It changes every record, and needs the transient tests first.
- **Predicting phases B and C from A,** in first values and checkpoints: an estimated 13 of a single tick's 61 bytes, or 10 Mbit/s.
- **Urgent frames without their backlog.** The first would be a third of the size, but a master treats the gap as lost frames, which can turn a trip into a refusal.
