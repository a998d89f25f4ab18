# What an ordinary storm's misses come from

## Problem

`bench/hosts/noisy_hosts.py` missed 8.4% of its faults, seven in ten at the stage `substation`, against an aim of 6%. On 500 machines the whole grid missed 1.7 to 2.1 times as much as the probe, and
[the stages](where-the-time-goes.md#the-whole-grid-on-500-machines) blamed the interlock for 1.0 point and the link emulator for 0.6. A stage names where most time went, not what would have saved the fault. So each miss was traced.

## The safety fixes cost 3% of the processor time

Release 0.7.0 alternated with a657e900, on a loaded machine.

| | 0.7.0 | a657e900 |
|---|---|---|
| Noisy model, seeds 1 to 4: misses of 1,600 | 123 | 114 |
| The same, fresh seeds 7301 to 7312: of 4,800, with a slightly later build | 460 | 420 |
| Simulated storm, 120 substations: all datagrams of two runs; into a master, a second | 1,592,000; 21,965 | 1,603,000; 22,068 |
| The same when idle | 413,000; 14,594 | 416,000; 14,594 |
| Cores of real processes, 30 substations in a storm | 2.61 / 2.61 / 2.38 | 2.43 / 2.57 / 2.41 |
| The same, 40 idle ones; the substations alone | 1.63 / 1.64; 0.87 / 0.87 | 1.66 / 1.70; 0.90 / 0.93 |
| `perf` samples of two simulated storms, side by side | 60,000 | 62,000 |

The new samples are the position monitor's (0.8%), the disturbance recorder's choice of a core (0.7%), and the far ends' clock margins (0.9%). Those margins were computed at every tick, and now only when one can have expired.

## The noisy model

Seeds 1 to 12 at a657e900 missed 367 of 4,800. A script joined `wabp check --trace` with the scenario's pauses.

| Cause | Misses | Points | An ideal design |
|---|---|---|---|
| A target was paused from its command's arrival to the deadline | 176 | 3.7 | None, with one master's deadline |
| The far end was paused from before the confirming tick until too late | 51 | 1.1 | None: the records did not exist, and [until then the fault equals a pulse](far-end-confirmation.md#the-floor) |
| Neither end was urgent, so their exchange began with the commands | 4 | 0.1 | [More urgent records](urgency-under-another-fault.md), which gained nothing on fresh seeds |
| No command was due in time, although the stage reads `substation` | 40 | 0.8 | A faster handover |
| The stage `master`: the holder was paused | 21 | 0.4 | The same, unless both masters were |
| The stage `authority` | 75 | 1.6 | The same |

**What stands in the way of 6%:** 4.7 points are stalls of a line's ends, which no message can shorten. The rest is authority's, apart from 0.1. No miss was traced to a lost datagram or to a queue.

**Wrong guess: that the master holds the records which the interlock lacks.** A periodic frame's block continues after the evidence, and the command carries it whole, with its tag. Commit 8dd6fa75 let the interlock read it, at no cost in traffic.
It changed neither the 114 misses of seeds 1 to 4, nor the mean latency of 2,216 faults without noise. A stalled far end has sent the master nothing either, and a master that has stalled asks for sparse frames, of one tick.

## 32 machines

Two records of 0.7.0, with 1,505 faults that were not near a kill, and 170 misses. For each, the lateness of the verdict was compared with the master's time and with its emulator's stall at the command's due time.

| The fault would have been on time | Misses |
|---|---|
| Only with a faster network or target host. The probe predicts 114 | 117 |
| Without the master's delay, which is mostly its wake-up | 23 |
| Without the stall of the master's link emulator | 20 |
| Without both | 4 |
| Without the interlock | 5 |
| Without a stall between the verification and the trip signal | 1 |

So the gap to the probe is [the wake-ups on the master's host](wake-ups-on-a-masters-host.md), and the interlock costs 0.3 point.

**The stages had misled us in two ways,** which the checker no longer does. In 17 of 21 misses with the verdict `not_persistent`, the other end had missed its own command: mostly its host was stalled, and so sent no records either.
And a stall of the emulator on the *target's* host counted as `testbed`, although a command passes that only with `--delay-mode total`. In those two records `substation` fell from 21 to 9, and `testbed` from 27 to 16. No outcome changed.
The figures for 500 machines predate this correction.

Not tried: sending a master's datagrams with `sendmmsg`, which [saves 5% of a send](testbed-cost.md#limits), and a priority for commands in the emulator, whose median lateness on those hosts is 0.06 to 0.19 ms.
