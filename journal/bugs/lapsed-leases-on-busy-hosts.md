# Leases lapse and trips are late on busy hosts

**Found by** runs of 0.4.0 on separate machines, where 59 to 98% of a storm's faults were on time.

**Reproduced** in simulation only, with 16 substations, paths of 2 to 9 ms and three storms of 50 faults. One master's host stalls every 47 ms, and the other's every 61 ms.
The cells are faults on time of 150, and handovers. The long timers are `failure_timeout_ms = 20`, `grant_margin_ms = 25` and `idle_failure_timeout_ms = 50`. No run violated a promise.

| Jitter, ms | Stall, ms | Default timers | Long timers | 0.5.0 |
|---|---|---|---|---|
| 3 | 0 | 150; 0 | | |
| 0.5 | 5 | 150; 51 | 150; 0 | 150; 51 |
| 3 | 6 | 148; 101 | 150; 0 | 149; 91 |
| 4 | 8 | 142; 123 | 146; 0 | |
| 3 | 12 | 136; 159 | 134; 2 | 130; 158 |

**Cause.** A stall longer than `grant_margin_ms` leaves a hole in the grants one round trip later, and moves authority if a decision is staged. The successor may stall next.

**Limit.** Without a handover, a command is late once the stall exceeds 15 ms less its path, which is 6 ms on a path of 9 ms. No protocol helps while both masters are stalled for that long.
Long timers remove the lapses, but gain at most 4 of 150 faults here. They also make every decision late in which the holder's host fails, because a successor must
[wait for the grants](../handover-limit.md), and a stall and a failure give the same silence. The defaults are therefore unchanged.

**Test.** Expected to fail: `KnownLateTrips.BothHostsStallRepeatedly`.
