# Stalls of the testbed

## Problem

Runs with holder kills had stalls of 250 to 1,200 ms, and storms only 5 to 26 ms. 301 of 358 interrupted faults were on
time. The overload row collapsed with unreported faults. Unless stated, figures are from an otherwise idle 32-core VM on
a shared host. *Steal* is the time that its cores together waited for the host's.

## Cause

The first guess was the kill itself: process exit, spawn, or disk archiving. One seed of 135ac10, with 10 kills in 15 s,
ran four times within two minutes, during which the host became idle:

| Host | Spinner on each core | Steal, s | On time of 300 | Handovers | Longest stall, ms |
|---|---|---|---|---|---|
| Busy | No | 53 | 296 | 29 | 58 |
| Busy | Yes | 35 | 275 | 38 | 573 |
| Idle | No | 0.5 | 300 | 10 | 1.4 |
| Idle | Yes | 0.7 | 300 | 10 | 3.7 |

So a kill stalls nothing. Bare SCHED_FIFO timers, 3 s each, in the same busy period:

| Cores | Spinners | Over 1 ms late, ppm | Over 4 ms late, ppm | Maximum, ms |
|---|---|---|---|---|
| 32 | No | 11,322 | 328 | 7.7 |
| 32 | Yes | 7,380 | 2,078 | 27 |
| 32 | Yes, with PAUSE | 5,083 | 1,036 | 14 |
| 24 | No | 1,277 | 0 | 3.6 |
| 24 | Yes | 2,861 | 666 | 24 |
| 12 | Yes | 138 | 0 | 2.8 |

The host stalls a few cores at a time, for up to 27 ms, and the testbed made 573 ms of that. The mechanism is inferred
from the code and the handover counts, not traced: at a handover each witness sends 50,000 grants a second, its grants
to the masters queued behind those, and the lapse caused the next handover.

## Changes

Bids and grants now have queues of their own, which a thread serves in turn. That was not measured by itself.

The first thread pool let every thread serve every shard. On a loaded machine it took 19 us a datagram, with a flat
profile that suggests cache misses, and at 200 faults a second its p99 lateness was 70 to 140 ms. With a primary thread
for each shard, a fifth thread and polling masters, it was 0.37 ms.

At 1fa2b92, on an idle host, each variant ran four times alternately with 5 kills in 8 s. All faults were on time.

| Variant | Emulator p99, ms | Emulator maximum, ms | Stalls | Master p50, us | Mean above path, ms |
|---|---|---|---|---|---|
| `--no-dedicated-cores` | 0.13 to 0.25 | 1.1 to 2.5 | 4 to 317 | 62 to 67 | 0.44 to 0.51 |
| Dedicated, `--no-busy-polling` | 0.16 to 0.21 | 0.6 to 1.2 | 0 to 7 | 57 to 63 | 0.45 to 0.51 |
| **Dedicated, polling masters** | 0.14 to 0.19 | 0.6 to 1.1 | 0 to 2 | 27 to 35 | 0.43 to 0.50 |
| Also `--idle-polling` | 0.15 to 0.17 | 0.6 to 1.0 | 0 | 28 to 38 | 0.42 to 0.44 |
| 3 emulator and 7 substation cores, not 5 and 12 | 0.33 to 2.6 | 1.4 to 12 | 11 to 57 | 25 to 30 | 0.49 to 0.67 |
| The same with `--idle-polling` | 0.33 to 0.60 | 2.0 to 5.3 | 11 to 21 | 26 to 34 | 0.45 to 0.53 |

Idle polling stays off because of the long stalls on a busy host. Fewer cores, which the timers suggested, were worse.

## Kill runs

Each has 50 kills in 75 s. All had no violation.

| Commit | Row, seed | On time of 1,500 | Interrupted on time | Longest stall, ms | Steal, s |
|---|---|---|---|---|---|
| b8d12e0 | kill 808766338 | 1,393 | Not captured | 248 | 186 |
| | kill-slow, then kill | Exit status 3 without a report | | | |
| | kill-slow 724050261 | 1,500 | 57 of 57 | 1.8 | 0.8 |
| | kill 890902409 | 1,494 | 61 of 65 | 45 | 257 |
| | kill-slow 40960075 | 1,498 | 58 of 58 | 15 | 243 |
| f201c31 | kill 405698570, 376395461, 844384234 | 1,500 each | 54, 54, 56: all | 1.2, 1.3, 3.2 | 0.6 to 1.9 |
| | kill-slow 101062802, 93502357, 674134861 | 1,500 each | 55, 61, 56: all | 1.4, 1.4, 1.3 | 0.8 to 0.9 |
| | kill-slow 221563570, invalid | 859 | 19 of 58 | 2.1 | 0.7 |

- Seed 221563570 has no fault from 21,389 to 21,910 ms. The restart preceded the armed kill, so each later kill took the
  only running master. The simulator finds it invalid in the same way. Seed 674134861 replaced it.
- A busy host still causes misses. In its three runs, the longest stage of the faults over 1 ms above the path was the
  substation 517 times, the master 137, a handover 135 and the emulator 66.
- **Not explained:** the two runs without a report, and an overload run between them that never got a holder. Their logs
  were lost. The build and the next run on that VM were slow too, so a stalled disk is suspected.

## Overload

- **Unreported faults, the testbed's share.** The run ended at once when the grid simulator was 200 ms late. Stopping the
  coordinator for 80 to 190 ms caused no violation; 500 ms caused 6, all for faults that no substation had been fed. In
  an overload, all 76 were from the last 670 ms. Such a run now drains for 3 s.
- **The product's share.** On a loaded machine, 4 of 800 faults stayed unreported in a valid run. Their six substations
  shared one core, which starved them for seconds, and the saturated masters were up to 3 s behind. A probe thread on
  each substation core now makes such a run invalid. A master's backlog still postponed its refusals at that commit.
- **Grid simulator.** Faults that wabp does not clear last 380 ms, so about 70 are active, and solving them took a whole
  core: 114 to 217 ms late. With a step that grows with the number of active faults it was at most 9 to 11 ms late.
- **Preallocated queues.** On seed 5 the emulator's p99 / maximum went from 9.2 / 25 ms to 0.31 / 3.0 ms, in one run each.
  Without them seeds 3 and 7 gave 1.1 / 18 and 15 / 25 ms; with them seed 7 gave 23 / 69 ms under 54 s of steal.
- The masters now limit the load: with 360 substations and only 20 faults a second, 68 and 67 of 80 were on time.

## 1,432 processes

| Scheduling | On time of 20 |
|---|---|
| All areas alike | 15, 15 |
| The storm's area on 15 or more exclusive cores | No report in two runs |
| **Its masters and emulator on 5 cores, its substations at a higher priority** | 19, 19, 19, 20 |
| Also the other areas' substations without real-time priority | Never protected in three runs, on the VM with the suspect disk |

Stalls of 52 to 55 ms remain. That length matches the share that the kernel takes from real-time threads that fill a core.

## Small machines

Five witnesses on one dedicated core starved its three other substations for 6.8 s under TSan. Each witness now gets a core
where one is free: 21 instead of 8 of that run's 22 faults were on time.

On two cores of a host that stole 5 to 15% of their time, the demo without a real-time priority used 80% of both and collapsed.

| Substations / faults | Valid runs | On time |
|---|---|---|
| 16 / 20 | 1 of 3; the emulator was overloaded | 2, 6, 3 |
| 10 / 20 | 2 of 3; no line was left for a fault | 12, 7, 11 |
| 8 / 20 | 0 of 3; the same | 10, 15, 13 |
| 10 / 10, chosen | 5 of 5 | 8, 8, 6, 6, 6 |
