# Which records go at once

This replaces the pacing of [record blocks](record-blocks.md). All figures are simulated, with `bench/packing/compare_traffic.py`, and include UDP and IP headers. A storm has 80 faults in 4 s on 120 substations.

## Problem

Of a master's 32,500 datagrams a second in a storm, 14,000 were frames of line ends that might decide something. A fault moves every voltage of an area, and so made every line end of most substations urgent. The ends also sent each other 26,500
datagrams a second. The floor is 7,500 periodic frames, 8,700 other datagrams, and about 600 for the faulted lines.

## A distance element for each end

I recorded each line end's measurements and the ticks that decisions rested on, in `weak_faults.toml` (seeds 901 and 902, and 903 with waveforms), and replayed rules on them.

The change of the voltage at a line's far end follows from the local voltage and current. As a fault's resistance falls, that change moves along a half circle from 0 to -1. A distant fault gives a share of it, which lies within a smaller circle.
So a small change counts if it lags, and otherwise only a large one. One threshold on the magnitude cannot separate them.

| Rule | Straight ramps: datagrams/s; decisive records held over a tick, of 318 | Waveforms |
|---|---|---|
| Before, which held 10 to 12% for one tick | 9,460; 2 | 18,600; 2 |
| Magnitude over 0.08 pu, one tick | 8,010; 2 | 13,100; 9 |
| Outside a circle of 0.5 pu | 2,200; 6 | 6,950; 30 |
| Outside 0.38 pu, over three ticks, held for three | 2,740; 3 | 7,980; 17 |
| **And any onset over 0.3 pu in front** | **3,720; 3** | **8,920; 11** |

A random search over two such elements found nothing clearly better than one. The first ticks of a Fourier estimate have no useful angle, hence the onset. The records still held were those of late decisions, when nothing moves any more.

## The ends know better than any element

The ends exchange records for the interlock anyway, so each can see the differential itself. It then sends every tick until it is commanded, or the window has closed. That covers late decisions and trip delays, for which every picked-up end used to be paced.
The element can then stop after 12 ticks.

| Each row adds to the last; seed 901 | Datagrams/s, Mbit/s | With waveforms |
|---|---|---|
| The [new codec](block-codec-speed.md) | 28,700, 98 | 39,900, 121 |
| The element | 22,700, 81 | 29,600, 94 |
| Rounding to 0.004 pu; 0.002 was kept | 21,400, 65 | 28,700, 81 |
| The differential | 22,100, 66 | 29,300, 82 |
| At most 12 ticks | 21,400, 65 | 28,900, 81 |

With waveforms, the element alone raised the p99 from inception from 24.9 to 27.7 ms, and the differential brought it back to 25.3.

A fault near a large substation makes all its neighbors send to it: 2.2 kB a tick, on a link that carries 1.25. Without a differential, records now go at every third tick. On 10 Mbit/s, that lowered seed 7001's p99 from 30.2 to 25.4 ms.

## Loss

At 20% loss in bursts of 50, half of the late trips were the interlock's: the path between the ends was in a burst, and the master too far for its later evidence.
Three copies of each record gave 137 instead of 134 of 160, because they share the path. A copy through a neighbor or a witness, in turn, gave 270 instead of 235 of 320, and 319 instead of 311 at 5%.

Fewer frames have a price: a burst of four datagrams is now a gap of 64 ticks, and tests found refusals of healthy zones at 0.1% loss. So a master requests the records of a gap, or of a stream that falls silent, and forgets a gap that they fill.
Three mistakes followed:

- A repeated record displaced a newer one, 64 ticks later, in the master's store. A decision then waited for the peer's evidence.
- Repeats to both masters, in a higher class than periodic frames, made a congested link collapse: dozens of false refusals and a late trip in one second. They are now `bulk`, for one master, and limited to 0.2 Mbit/s.
- A master that was behind asked for more work. It no longer does.

The changed timing also exposed two older defects: the checker retired an epoch by a grant from after a backward step, and a paused master decided a window twice when it discarded the state of such a step.

## Results

At 0701c6d8, on seeds that were not used for tuning (7101 to 7103). Every fault of the first five rows was on time.

| Into the busier master | Datagrams/s, Mbit/s | Busiest second, Mbit/s | From inception, p50 / p99 ms | Target |
|---|---|---|---|---|
| Storm | 22,100, 68 | 85 | 14.0 / 19.3 | 30,000, 90 |
| From waveforms | 30,700, 87 | 121 | 15.9 / 24.9 | 45,000, 130 |
| `mixed` layouts | 23,100, 78 | 94 | 13.7 / 18.6 | |
| Links of 10 and 155 Mbit/s | 22,000, 68 | | 14.6 / 19.8 | p99 within 2.5 ms |
| Idle | 14,200, 25 | | | 15,000, 22 |
| Links of 2 and 45 Mbit/s: 93 of 240 on time, and P4 is violated | | | 27 / 66 | |

On 10 Mbit/s, seeds 7001 to 7003 have a p99 of 20.1 ms against 19.2, and one untraced fault at 39.5. The six seeds have 37 refusals of healthy zones, 28 of them in seed 7001, and none on ample links.

Against the same build with `max_frame_hold_ms = 1`, 11 of 531 faults of `weak_faults.toml` are over 1 ms later, by up to 11.6 ms; the target is 0.5%. Nine are faults of 100 ohm.

| On time of 320; 30 substations, seeds 921 to 924 | 0.6.0 | Now |
|---|---|---|
| 1% in bursts of 1, 5 and 50; 5% in bursts of 1 and 5; 20% in bursts of 1 | 320 each | 320 each |
| 5% in bursts of 50 | 320 | 318 |
| 20% in bursts of 5 | 319 | 309 |
| 20% in bursts of 50 | 287 | 287 |

Eight of the 13 misses in the middle rows are at the stage `authority`, and none is the interlock's. `wabp campaign --class network_cut --faults 3000 --seed 7100000` has 2,988 of 2,991 eligible faults on time, and 2,995 of all 3,000.

## What stands in the way

- **45 Mbit/s.** The periodic frames alone take about 48, and other messages 13. A large substation's periodic frames to two masters take 3 Mbit/s, which rules out links of 2.
- **Idle.** Headers take 7.5 Mbit/s, the blocks 6.5, and their headers and tags 4. Compact block headers and refusal notices would save about 1.5; they were not built.
- **Weak faults.** Probably their change is under the element's threshold, or another fault's clearing masks it; they were not traced. A lower threshold costs datagrams: in the replay, 0.06 instead of 0.09 pu added 280 a second.
- **Four copies of a command** were not tried.

## Details at 4ae4ff9c

From `docs/wire-format.md` of that commit.

### Frames

An idle substation sends the records of 60 ticks a second. A streaming one sends those of every tick, each terminal at one of three priorities:

| Sent | Terminals | Class |
|---|---|---|
| Every tick | A line end: for up to 12 ticks while its incremental distance element sees a fault on or near the line; while the far end's records show a differential; and until a command's deadline. The open end of a line that is closed elsewhere, which the masters name in their heartbeats. A zone within the substation, while its records trip it | `urgent` |
| Every second tick | A line end whose flags change, or whose bus is unbalanced or has a failed instrument | `routine` |
| Every `max_frame_hold_ms` (16 ms, which is also the most), at a phase of the substation's own | All | `bulk`, or `routine` with a heartbeat |

The first four frames of a strong fault go twice, the copy as `bulk`. Each datagram is usable alone. A master requests the records of a gap of over 8 ticks again, as it does when a stream is silent for 34 ms. It gets those of the last 60 ticks, as `bulk` and at up to 0.2 Mbit/s.

A record's phasors are rounded at the source, to a unit of at most half of the CT's noise and at most 0.002 pu.
