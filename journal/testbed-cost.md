# Fitting a run onto the machine

## Problem

The overload has 360 substations and 200 faults a second. Its profile on 32 cores showed 16.2 cores in the substations
(44 us a tick), 6.2 in the link emulator (14 us a datagram), 0.7 in the log threads and 0.4 in the distributor. The emulator
and the substations were up to 243 and 66 ms late. Ordinary storms missed deadlines on 16 cores.

Unless stated, figures are single runs on a 32-core VM that other jobs kept at a load average of about 30.

## Limits

| On this VM | us |
|---|---|
| A bare process that wakes each millisecond, 18 to a core: `ppoll` on two sockets / `epoll_pwait2` / `clock_nanosleep` | 9.6 / 6.8 / 5.5 |
| Each further 100 pages that it touches | 4 to 14 |
| Arming a core's earliest timer | 15 to 24 |
| Sending 660 bytes to another core: `sendmsg` / `sendmmsg` of 8 / the same, connected | 5.8 / 5.5 / 5.0 |

So 360 substations need 2.4 cores to wake, and each of the two hops 2.2 cores to send 430,000 datagrams a second. The
substation's profile is flat: no function of the program has over 3%, and the hot instructions are loads of cold memory.

## Changes

The substation's ratios come from two builds that ran side by side on the same cores and were then swapped. Two equal builds gave 0.97.

| Change | Its own effect | Kept |
|---|---|---|
| No address randomization in the testbed | 120 substations: 5.5 and 5.2 cores against 6.4 and 5.9. The masters polled only in the latter runs | yes |
| No `recvmmsg` after a wait that timed out | Ratio 0.96 | yes |
| `epoll_pwait2` instead of `ppoll` | Ratio 0.94 | yes |
| The 137 hottest functions linked next to each other | Ratios 1.00 and 0.99 | no |
| The configuration parsed on another thread's heap | Ratio 1.00 | no |
| No injection library in a scenario that needs none | It had 2% of the substations' samples | yes |
| Emulator: `sendmmsg`, connected sockets, `memcpy` for a byte loop, one backup thread for a shard of frames | Overload: 6.6 against 6.7 cores. The threads just woke more often | yes |
| A thread with over 35 sources wakes every 0.2 ms, not 0.1 | Overload: 5.9 against 6.6 cores; median lateness 0.08 against 0.05 ms | yes |
| Substations move between cores every 100 ms | 8 cores: 78 against 72 of 80 on time. Overload: no difference while the masters collapsed | yes |
| Substations on the default scheduler, 8 cores | 78 against 78 of 80 | no |
| Pinned and moved instead of unpinned, 12 cores | 4.4 against 7.2 cores, and 80 against 80 on time; longer waits | no |

The wrong guesses were that system calls and code pages dominate. Batching saves 5% of a send. Equal loads used 53 to 99% of
different cores, probably because some share a physical core with a busy one, so no fixed assignment is balanced.

Not built, because each would lighten the load that the scenario asks for: passing datagrams to the emulator in shared memory,
and waking a substation only for every second tick. UDP segmentation needs equal sizes, which frames do not have.

## Fewer cores

Dedicated cores needed 17, and now need 14. Version 0.2.0 and 3c5aa5a ran alternately on an idle VM, under `taskset`, with
the `storm` row for 8 s on seeds 940100 to 940102. That commit has none of the changes to the event loop.

| Cores | On time of 160, before | After | Mean above path before, ms | After | Longest stall before, ms | After |
|---|---|---|---|---|---|---|
| 8 | 160, 156, 160 | 160, 160, 159 | 0.90, 0.90, 1.04 | 0.71, 0.79, 0.76 | 50, 42, 52 | 46, 6, 21 |
| 11 | 159, 160, 158 | 160, 160, 160 | 0.49, 0.53, 0.51 | 0.43, 0.42, 0.45 | 68, 36, 75 | 19, 21, 15 |
| 16 | 156, 159, 145 | 160, 160, 160 | 0.57, 0.45, 0.43 | 0.32, 0.28, 0.29 | 144, 177, 201 | None |

## Cores for the overload

Once the masters keep up, faults clear sooner, the grid simulator keeps its 1 ms step, and the load rises to 600,000 datagrams a
second. At 733b12f on an idle VM, the substations then took 13 cores. Two seeds, 1,000 faults each:

| Emulator / substation cores | On time with the socket | With the receive ring | The emulator's p99 lateness with the ring, ms |
|---|---|---|---|
| 7 / 20 | 6, 79 | 807, 602 | 52, 26 |
| 8 / 19 | 10, 149 | 305, 752 | 2.0, 1.7 |
| 9 / 18, a thread for each master's shard | 52, 84 | 974, 492 | 0.8, 0.9 |

The default is now 10 / 18. The masters remain the limit: their backlog lengthens the faults, which keeps the backlog. An earlier
attempt at this table was void, because its scenario had four areas and the host stole 40% of the time.
