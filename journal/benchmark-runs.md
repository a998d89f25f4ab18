# Benchmark runs on one machine

Five series, each on a fresh 32-core AMD EPYC VM that ran nothing else. *Wait* is the time that the VM's cores together
waited for the host's, measured outside the VM. No run had a violation unless it says so. Rows that
[docs/benchmarks.md](../docs/benchmarks.md) reports in full appear here only with their seeds and waits.

[emulator-stalls.md](emulator-stalls.md) has the later runs, and traces the stalls and unreported faults below.

## What the runs showed

- **The host decides the tails.** The same commit gave a mean of 0.24 ms above the path with a wait of 22 s in 54 s, and
  0.53 ms with 207 s. Series 4 and 5 met a busy host, and they hold the 300 valid kills: 301 of 358 interrupted faults were
  on time, 84% against a target of 99%. The kills should be repeated on dedicated hardware.
- **The testbed stalled itself at each handover**; [link-emulation.md](link-emulation.md) has the cause and the fix.
- **A wrong shortcut.** To fit 300 kills into six minutes, the restart followed the armed kill by 0.2 s. A storm has gaps
  that long. The restart then found no node down, and each later kill took the only running master. Two runs were invalid
  for that reason. The interval is now 0.5 s; the restarted master has 1 s before the next kill, as in those runs.
- **Overload is unsolved.** The grid simulator's thread ran at 95% CPU. With more shards, both masters reached 99% at
  417,000 frames/s, which agrees with the ingest benchmark's 2.0 to 2.5 us a frame. `recvmmsg` alone took 0.8 to 1.1 us,
  so 1,000,000 frames/s at one frame a datagram is out of reach on this VM. In a small profile of an overloaded master,
  `select_zone` had 21% of the samples, `update_zone` 14% and `read_message` 11%.
- **Not explained.** Unreported faults (P4) appeared in exactly those runs whose grid simulator was 170 ms or more late. They
  were not traced, so it is not shown that the testbed alone caused them. One `kill-slow` run had a stall of 1.2 s with a
  moderate wait. One fault of `kill` seed 73 was refused as `window_closed` just after a kill, with no long stall.

## Series 1: d8a487c, sleeping masters, kills 3 s apart

| Row, seconds | Seed | On time | Interrupted on time | Above path, mean / max, ms | Stalls, count / max ms | Wait, s |
|---|---|---|---|---|---|---|
| storm, 30 | 338237824 | 600 of 600 | | 0.32 / 1.7 | 273 / 21 | 31 |
| storm, 10 | 596816551 | 200 of 200 | | 0.26 / 0.7 | 5 / 8 | 0.4 |
| kill, 18 | 187084457 | 359 of 360 | 7 of 8 | 0.46 / 8.0 | 231 / 25 | 23 |
| kill-slow, 18 | 372547055 | 360 of 360 | 7 of 7 | 0.26 / 0.9 | 37 / 12 | 4 |
| pause, 15 | 469349656 | 299 of 300 | | 0.39 / 7.3 | 72 / 12 | 9 |
| overload, 6 | 877914817 | 4 of 1,200 | | | 3,092 / 2,171 | 13 |
| quiet, 12 | 587020720 | No trip or handover | | | 4 / 3 | 1 |

Both single misses overlapped a stall of 12 to 13 ms. Ingest: 508,000, 488,000 and 465,000 frames/s. With 1,432 processes,
15 of 20 faults were on time, and `wabp status` took 1.2 to 1.6 s before it stopped parsing zones. The other scenario files
and both demos had the outcomes of series 5.

## Series 2: c9fdce4, polling masters, kills 1.2 s apart

| Row, seconds | Seed | Result |
|---|---|---|
| storm and baseline, 20 | 29126, 5550, 10254 | Waits of 25, 4 and 4 s, each including one run of the next row |
| storm, sleeping masters, 20 | 20, three times by mistake | All on time; mean 0.26, 0.25, 0.25 ms above the path; master p50 58, 54, 52 us |
| etcd, 12 | 890803564 | etcd's median failover for the five tunings: 375, 73, 70, 76, 116 ms |
| kill-slow, 18 | 191110323; 704392218 on tmpfs | All on time, 18 and 15 of them interrupted |
| crash_mid_decision | 1 to 3, on disk and on tmpfs | 6 of 6 on time |
| overload, sleeping masters, 6 | 5: on disk, on tmpfs, with more shards | 6, 7 and 44 of 1,200 on time; 453, 176 and 44 unreported (P4); the first two also invalid |

## Series 3: 3fcb792

| Row, seconds | Seed | Result |
|---|---|---|
| kill, 12 | 71, 72, 73 | 238, 240 and 238 of 240 on time; all 720 with one shard a witness |
| quiet, 150 | 535548568, 314376127 | Stalls to 15 and 6 ms; waits of 10 and 3 s |
| overload, sleeping masters, 6, profiled | 73156913 | 2 of 1,200 on time |
| 360 substations, 20 faults/s, 6 | 1 | 23 of 120 on time |
| 120 substations, 200 faults/s, 6 | 1 | 240 of 1,183 on time; 508 unreported (P4) |

## Series 4: 5c12d87, one shard a witness

| Row, seconds | Seed | On time | Interrupted on time | Stalls, count / max ms | Wait, s |
|---|---|---|---|---|---|
| kill, 60, invalid | 387772553 | 452 of 1,200 | 1 of 67 | 63,354 / 1,235 | 842 |
| kill-slow, 60 | 146467329 | 1,105 of 1,200 | 49 of 71 | 23,192 / 749 | 320 |
| kill, 60 | 900574285 | 1,134 of 1,200 | 45 of 61 | 34,233 / 907 | 551 |
| kill-slow, 60 | 50659182 | 1,200 of 1,200 | 52 of 52 | 3,506 / 21 | 144 |
| kill, 60, invalid | 406089035 | 613 of 1,200 | 1 of 60 | 1,653 / 16 | 13 |
| kill-slow, 60 | 849068733 | 1,174 of 1,200 | 55 of 60 | 1,877 / 1,193 | 62 |
| pause, 32 | 236481491 | 640 of 640 | | 352 / 27 | 26 |
| pause, 32 | 276414286 | 640 of 640 | | 245 / 46 | 11 |
| pause, 32 | 380603497 | 640 of 640 | | 932 / 8 | 41 |

The overload with smaller shards had 8 of 231 faults on time and 109 unreported (P4); pinned, 3 of 171 and 58.
[link-emulation.md](link-emulation.md) has the other three trials of shard sizes.

## Series 5: 04d94f3, one shard a master, kills 1.5 s apart

| Row, seconds | Seed | On time | Interrupted on time | Stalls, count / max ms | Wait, s |
|---|---|---|---|---|---|
| storm, 50 | 413137892 | 1,000 of 1,000 | | 1,351 / 9 | 61 |
| kill, 75 | 123751352 | 1,423 of 1,500 | 44 of 58 | 37,215 / 253 | 589 |
| monitored, 25 | 147526522 | 497 of 500 | | 10,786 / 84 | 189 |
| storm, 50 | 175627491 | 1,000 of 1,000 | | 6,564 / 26 | 207 |
| kill-slow, 75 | 799067471 | 1,500 of 1,500 | 56 of 56 | 4,589 / 12 | 225 |
| storm, 50 | 700711125 | 1,000 of 1,000 | | 176 / 4 | 22 |
| overload, 6 | 812156127 | 2 of 158; 42 unreported (P4) | | 15 / 252 | 0 |

The largest substation of the monitored run reached 8.7 MB.
