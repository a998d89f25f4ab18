# Benchmark runs on one machine

Nine series, each on a fresh 32-core AMD EPYC VM that ran nothing else. *Wait* is the time that the VM's cores together
waited for the host's, measured outside the VM. No run had a violation unless it says so. Rows that
[docs/internals/benchmarks.md](../docs/internals/benchmarks.md) reports in full appear here only with their seeds and waits.

[emulator-stalls.md](emulator-stalls.md) has the runs between series 5 and 6, and traces the stalls and unreported faults of series 1 to 5.

## What series 1 to 5 showed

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

## Results that series 6 and 7 replaced

| Row, N x S, commit | Figure | Target | Measured | Verdict |
|---|---|---|---|---|
| `storm`, 3 x 50, 04d94f3 | Faults on time, at 120,000 frames/s | None late of 30,000 | 3,000 of 3,000 | Met on a tenth of the sample |
| | Latency above path delay, mean | 0.35 ms | 0.24 / 0.31 / 0.53 ms | Missed in one run |
| | The same, p99.9 | 1 ms | 1.7 / 2.3 / 10.4 ms | Missed |
| | Last required frame to command sent, p50 | 25 us | 28 / 35 / 33 us | Missed |
| | The same, p99.9 | 200 us | 126 / 543 / 2,560 us | Missed in two runs |
| | Bolted faults within 15 ms of inception | 99% | 135 of 136 / 98 of 99 / 122 of 126 | Missed: 98.3% |
| | Longest stall | | 4.5 / 8.7 / 26 ms | |
| | Needless handovers | | 5 / 14 / 39 | |
| | Resident set of a master | 64 MB | 32 MB, 0.6 MB of it added in the second half | Met; not measured for an hour |
| | Resident set of the largest substation | 8 MB | 8.02 / 8.24 / 7.97 MB | Missed in two runs |
| | Busiest second of a substation, median and maximum | | 3.5 to 3.7 and 21 to 23 Mbit/s | |
| | Busiest second of a link, median and maximum | | 1.8 to 2.3 and 167 to 222 Mbit/s; load at most 22% | |
| `monitored`, 1 x 25, 04d94f3 | Faults on time, with 46 polls | As `storm` | 497 of 500; master p50 35 us; mean 1.05 ms above the path; stalls to 84 ms | Median unchanged; tail inconclusive |
| `storm`, 3 x 30, eb9450b | Faults on time | None late | 1,799 of 1,800; one refusal that the simulator repeats | Too few for p99.9 |
| | Latency above path delay, mean; maximum | 0.35 ms | 0.26 / 0.26 / 0.25 ms; 0.81 / 1.07 / 0.74 ms | Mean met |
| | Link emulator's lateness, p99; maximum | | 0.15 to 0.16 ms; 0.94 / 0.55 / 1.27 ms | |
| `pause`, 3 x 32, 5c12d87 | Faults on time, 63 pauses | 99.9% | 1,920 of 1,920; stalls to 46 ms | Met |
| `ingest`, 3 runs, 3fcb792 | Frames/s on one core, none dropped | 1,000,000 | 499,000 / 504,000 / 398,000; `recvmmsg` takes 45% of the time | Missed |
| `overload`'s scenario, 3 x 4, eb9450b | Faults on time | All | 1 / 0 / 9 of 800; the others late or refused | Missed |

## Series 6: 975f6c1, the cost of the control room and the process bus

| Row, seconds | Seed | On time | Above path, mean / max, ms | Master p50 / max, us | Stalls, count / max ms | Steal, s |
|---|---|---|---|---|---|---|
| storm, 30 | 830401 | 600 of 600 | 0.299 / 4.1 | 36 / 393 | 9 / 2.3 | 2.2 |
| control-room, 30 | 830401 | 600 of 600 | 0.286 / 0.8 | 33 / 131 | 0 | 0.6 |
| monitored, 30 | 830401 | 600 of 600 | 0.303 / 0.9 | 33 / 103 | 1 / 1.2 | 1.0 |
| rolling, 110 | 830411 | 2,200 of 2,200 | 0.249 / 1.4 | 27 / 162 | 2 / 1.2 | 0.8 |
| storm, 30 | 830402 | 598 of 600 | 0.265 / 2.0 | 26 / 105 | 22 / 3.9 | 0.8 |
| control-room, 30 | 830402 | 600 of 600 | 0.266 / 1.9 | 27 / 648 | 0 | 0.2 |
| monitored, 30 | 830402 | 600 of 600 | 0.294 / 1.7 | 32 / 230 | 0 | 0.3 |
| pause, 25 | 830421 | 500 of 500 | 0.343 / 7.5 | 25 / 156 | 2 / 1.4 | 0.2 |
| pause, 25 | 830422 | 500 of 500 | 0.374 / 6.6 | 30 / 5,490 | 1 / 1.2 | 0.3 |
| pause, 25 | 830423 | 500 of 500 | 0.360 / 7.3 | 30 / 119 | 0 | 0.2 |
| storm, 30 | 830403 | 600 of 600 | 0.256 / 2.5 | 27 / 366 | 2 / 2.1 | 0.4 |
| control-room, 30 | 830403 | 600 of 600 | 0.252 / 0.9 | 24 / 154 | 0 | 0.1 |
| monitored, 30 | 830403 | 600 of 600 | 0.291 / 0.8 | 30 / 160 | 5 / 1.5 | 0.4 |
| overload, 6 | 830431 | 7 of 1,200 | | 30,800 / 79,300 | 587 / 6.7 | 15 |
| overload, 6 | 830432 | 3 of 1,200 | | 48,700 / 83,100 | 916 / 9.6 | 21 |
| overload, 6 | 830433 | 2 of 1,200 | | 38,500 / 79,700 | 450 / 7.5 | 15 |

- **Not explained:** the late faults of `storm` seed 830402, at 24,772 and 26,540 ms, with paths of 7.6 and 5.3 ms. Each was
  decided, but a necessary breaker accepted no command. No listed stall overlapped them, and there was no handover.
  The record was not kept. The simulator and two repeats in series 7, all on later commits, had every fault on time.
  The simulator shows that both are among the 7 of 600 faults that begin within 3 ms of two others, and the reported paths imply that
  the farther end missed. That suggested a load peak, but in a real run on that grid with 40 such triples all 240 faults were on time, at most 1.5 ms
  above their paths. A stall of 8 to 10 ms of one substation's core would explain them, and the stall monitor, which samples every 10.13 ms, can
  miss one. That is unproven.
- With the process bus, the substation's mean share was 0.105 to 0.126 ms, against 0.077 to 0.094 ms in `control-room`.
  Its largest substation had 10.6, 11.0 and 11.6 MB. Neither that nor its five slow bolted faults were traced.
- The rolling run's report has 122 P4 entries, one for each original daemon that exited with status 0 when it was
  replaced. The script expects those, and found no other. The median replacement took 0.14 s and the longest 4.3 s.

## Series 7: 438e1da, 30,000 faults

One ingest run preceded each long storm. It dropped no frame.

| Seconds | Seed | On time | Above path, mean / p99.9, ms | Master p50 / p99.9, us | Handovers | Stalls, count / max ms | Steal, s | Ingest, frames/s |
|---|---|---|---|---|---|---|---|---|
| 30 | 830402 | 600 of 600 | 0.28 / 1.8 | 34 / 235 | 0 | 6 / 1.9 | 1.5 | |
| 30 | 830402 | 600 of 600 | 0.30 / 0.94 | 34 / 159 | 1 | 0 | 0.9 | |
| 250 | 846102 | 5,000 of 5,000 | 0.28 / 0.90 | 31 / 134 | 1 | 5 / 1.5 | 3.4 | 385,000 |
| 250 | 846103 | 5,000 of 5,000 | 0.25 / 0.76 | 27 / 157 | 1 | 6 / 2.5 | 2.0 | 417,000 |
| 250 | 846104 | 5,000 of 5,000 | 0.26 / 0.82 | 28 / 135 | 0 | 18 / 3.5 | 2.5 | 439,000 |
| 250 | 846105 | 5,000 of 5,000 | 0.27 / 0.87 | 29 / 158 | 1 | 1 / 1.1 | 2.6 | 410,000 |
| 250, invalid | 846106 | 4,078 of 5,000 | 1.24 / 10.6 | 38 / 20,775 | 372 | 27,586 / 37,392 | 1,464 | 407,000 |
| 250 | 846107 | 4,999 of 5,000 | 0.50 / 5.1 | 37 / 1,583 | 81 | 8,875 / 41 | 586 | 275,000 |

- In seed 846106 the link emulator was up to 3 s late, and substations waited 367 ms for a core. Its 922 misses were all
  reported, 385 as late and 537 as refused.
- For the late fault of seed 846107, the holder sent both commands 10 ms after inception. One substation executed its
  command 7.6 ms later; the other rejected its own as `past_deadline` after 22.9 ms. A host stall is likely, but not shown.

## Series 8: 6cdf51a, 30 kills in each run of 45 s

Each run had 900 of 900 faults on time and no needless handover.

| Row | Seed | Interrupted, all on time | Kill to command, p50 / max, ms | Stalls, count / max ms | Steal, s |
|---|---|---|---|---|---|
| kill | 917200 | 35 | 10.9 / 12.4 | 2 / 1.1 | 0.9 |
| kill-slow | 917201 | 35 | 18.0 / 21.7 | 0 | 0.4 |
| kill | 917202 | 36 | 11.6 / 13.2 | 3 / 2.1 | 0.3 |
| kill-slow | 917203 | 36 | 18.0 / 20.9 | 0 | 0.4 |
| kill | 917204 | 35 | 11.2 / 13.2 | 2 / 1.3 | 0.3 |
| kill-slow | 917205 | 34 | 18.3 / 20.5 | 0 | 0.4 |

## Series 9: 8a6ed22, 30,000 faults

| Seed | On time of 5,000 | Above path, mean / p99.9 / max, ms | Master p50 / p99.9, us | Bolted within 15 ms | Stalls, count / max ms | Steal, s |
|---|---|---|---|---|---|---|
| 973100 | 5,000 | 0.266 / 0.83 / 4.8 | 27.3 / 136 | 519 of 522 | 5 / 1.3 | 6.0 |
| 973101 | 4,999 | 0.230 / 0.69 / 4.0 | 24.9 / 129 | 987 of 994 | 7 / 1.8 | 1.9 |
| 973102 | 5,000 | 0.236 / 0.71 / 0.9 | 24.5 / 130 | 569 of 573 | 4 / 1.2 | 1.8 |
| 973103 | 5,000 | 0.247 / 0.84 / 3.0 | 23.8 / 102 | 1,212 of 1,221 | 1 / 1.1 | 1.5 |
| 973104 | 5,000 | 0.249 / 0.83 / 1.6 | 24.8 / 136 | 594 of 597 | 8 / 4.9 | 1.7 |
| 973105 | 5,000 | 0.233 / 0.75 / 1.9 | 24.6 / 141 | 1,292 of 1,299 | 11 / 4.7 | 1.8 |

- **Not explained:** two refusals as `contradictory_evidence` without a stall, at 100,939 ms of seed 973101 and at 6,758 ms of the
  20 s storm 951202 at 2d96436. The latter recurred neither in the simulator nor in one repeat, both on later commits.
- **A regression with Sampled Values.** 183 of 272 bolted faults met 15 ms from inception, against 217 of 222 in series 6. On one seed
  it went from 27 of 29 to 13 of 30 with the CT checks up to 13e3429, and was no better without any DC offset. Later changes gave 23 of 29.

## Results that series 9 replaced

| Row, N x S, commit | Figure | Target | Measured | Verdict |
|---|---|---|---|---|
| `ingest`, 6 runs, 438e1da | Frames/s on one core, none dropped | 1,000,000 | Median 408,000, range 275,000 to 439,000; `recvmmsg` takes 34 to 44% of the time | Missed |
| `overload`, 3 x 6, 975f6c1 | Faults on time | All | 7 / 3 / 2 of 1,200; 3,103 late, 484 refused, 1 undetectable; stalls to 9.6 ms | Missed |
| `overload`'s scenario with 120 substations, 3 x 4, eb9450b | Faults on time | All | 800 / 796 / 798 of 800; 5 refused, 1 undetectable | Missed |

The tag `baseline` and commit c9fdce4 ran alternately on the same three seeds (`--rows storm --seconds 20 --baseline FILE`).
Both had 1,200 of 1,200 faults on time. The gain in the median comes from busy polling.

| | `baseline` | c9fdce4 |
|---|---|---|
| Latency above path delay, mean, ms | 0.46 / 0.28 / 0.29 | 0.24 / 0.24 / 0.22 |
| The same, maximum, ms | 6.2 / 0.79 / 0.74 | 0.63 / 1.85 / 0.54 |
| Last required frame to command sent, p50, us | 59 / 55 / 54 | 33 / 35 / 29 |
| The same, maximum, us | 2,068 / 433 / 229 | 215 / 110 / 218 |
| Busiest second of the median substation, Mbit/s | 4.5 | 3.5 |
| Longest stall, ms | 14.5 / 2.8 / 6.2 | 7.1 / 10.7 / 4.3 |

## 300 kills at 9c05f6c

`kill` with seeds 971001585, 607911801 and 716343481, and `kill-slow` with 777154673, 492128379 and 453867611, had all 349
interrupted faults on time; f201c31 had 336 of 336. Four other faults missed, and none was traced: two were late (971001585 at 4,836 ms,
777154673 at 11,119 ms), and two were refused with `contradictory_evidence` (971001585 at 21,768 ms, 492128379 at 37,795 ms).

## Version 0.4.0

be70d78 (0.3.0) and c628b24 ran alternately, `storm`, 25 s, seeds 1080100 to 1080102. The host was too busy to compare them: each run had
49 to 179 s of steal time. The first run of 0.3.0 had a stall of 5.8 s and many misses.

| | 0.3.0 | c628b24 |
|---|---|---|
| On time, of 500 | not read / 500 / 500 | 500 / 495 / 500 |
| Master, p50, us | not read / 32 / 37 | 35 / 40 / 37 |
| Needless handovers | not read / 3 / 8 | 3 / 16 / 16 |

On an idle host, e5c54fe had 2,000 of 2,000 on time in four such runs (seeds 1080402 to 1080405), with no handover, 0.22 to 0.25 ms above
the path and at most 0.94. The master's p50 was 24.1, 24.3, 27.0 and 28.1 us, against 23.8 to 27.3 in the longer runs of 0.3.0.

## Figures at 4ae4ff9c

From `docs/benchmarks.md` of that commit.

### Results

Measured on a 32-core AMD EPYC VM (Linux 6.18) that ran nothing else, on a host shared with other tenants. Their load
varied widely, and it dominates the tails. A *stall* is a period in which the link emulator or the grid simulator ran late.
Some runs are shorter than the targets ask for; each row states its size. Values separated by slashes are single runs.
[The journal](benchmark-runs.md) and [its sequel](emulator-stalls.md) list the runs, and multiple machines has the cluster runs.

The command of a row is `make bench BENCH_OPTIONS="--rows ROW --runs N --seconds S"`.

#### Storms since 0.6.0

`storm`, 3 x 20, `--seed 93101`, alternately, both with `--substation-cores 18`. [The journal](master-load.md#results) names the build. No run violated a promise.

| Figure | Target | 0.6.0 | Now |
|---|---|---|---|
| Faults on time | All | 1,200 of 1,200 | 1,200 of 1,200 |
| Needless handovers | 0 | 0 / 1 / 0 | 1 / 0 / 0 |
| Latency above path delay, mean, ms | 0.2 | 0.31 / 0.26 / 0.26 | 0.33 / 0.27 / 0.27: missed |
| The same, p99 | | 0.73 / 0.64 / 0.58 | 0.71 / 0.62 / 0.65 |
| Last required frame to command sent, p50, us | 25 | 43 / 37 / 32 | 56 / 43 / 48: missed |
| Steal time, s | | 4.6 / 0.2 / 0.2 | 2.9 / 0.2 / 0.2 |

Of the 0.27 ms, the master takes 0.05, the modelled jitter 0.10, the link emulator 0.05 and the substation 0.07.

#### Releases 0.5.0 and 0.6.0

`storm kill`, 1 x 50, `--seed 1310100`, three times for each build, alternately, on an idle host. All runs were valid, and none violated a promise.
The later sections were measured with earlier releases.

| Figure | 0.5.0 | 0.6.0, at 317bf97 |
|---|---|---|
| `storm`: faults on time | 3,000 of 3,000 | 3,000 of 3,000 |
| Last required frame to command sent, p99.9, us (target 200) | 696 / 168 / 160 | 239 / 312 / 1,375: missed |
| Resident set of a master; of a substation, MB (targets 64; 8) | 37.3; 9.9 | 39.8; 10.8: the second is missed |
| Longest stall, ms | 2.5 / 1.4 / none | None / none / 1.0 |
| `kill`: interrupted faults on time, 99 kills | 114 of 114 | 114 of 114 |
| Kill to accepted command, p50, ms | 11.4 / 10.4 / 11.1 | 8.0 / 8.2 / 7.8 |
| CPU time of both rows, with the testbed, s | 1,280 / 1,227 / 1,191 | 1,331 / 1,288 / 1,329 |

#### 30,000 faults

`storm`, 6 x 250, `--seed 973100`, at 8a6ed22, with 120,000 frames/s at each master. All runs were valid, and none violated a
promise. The host was idle, with 1.5 to 6 s of steal time a run. On a busy host an earlier build missed every latency target.

| Figure | Target | All six runs | Range of the runs |
|---|---|---|---|
| Faults on time | None late of 30,000 | 29,999; none late, one refused (`contradictory_evidence`, not traced) | |
| Latency above path delay, mean | 0.35 ms | 0.24 ms: met | 0.23 to 0.27 |
| The same, p99.9 | 1 ms | 0.75 ms: met | 0.69 to 0.84 |
| Last required frame to command sent, p50 | 25 us | 24.9 us: met, but not in the first run | 23.8 to 27.3 |
| The same, p99.9 | 200 us | 130 us: met | 102 to 141 |
| Bolted faults within 15 ms of inception | 99% | 99.4% of 5,206: met with simulated phasors | 99.3 to 99.5 |
| Longest stall | | 4.9 ms | |
| Needless handovers | | 4 | |
| Resident set of a master | 64 MB | 33.7 MB: met; 0.01 MB added in the second half. See also an hour | |
| Resident set of the largest substation | 8 MB | 7.5 MB: met; 0.01 MB added | 7.3 to 7.5 |
| Busiest second of a substation, median and maximum | | 4.5 and 31 Mbit/s | |
| Busiest second of a link, median and maximum | | 2.8 and 277 Mbit/s; load at most 28% | |

Of the 0.24 ms, the master takes 0.025, the modelled network 0.095, the link emulator 0.057 and the substation 0.066.
A fault whose commands were not all accepted has no latency above the path, and counts as a miss.

#### With the control room and the process bus

`monitored`, 3 x 30, `--seed 962200`, at 49e5f25. No run violated a promise, and every query and order succeeded. The runs
are too short for a p99.9.

| Figure | Target | Measured |
|---|---|---|
| Faults on time | All | 1,800 of 1,800: met |
| Latency above path delay, mean, ms | 0.35 | 0.28 / 0.30 / 0.31: met |
| The same, maximum, ms | | 0.8 / 0.8 / 2.6 |
| Last required frame to command sent, p50, us | 25 | 30 / 29 / 30: missed |
| Resident set of the largest substation, MB | 8 | 7.8 / 7.9 / 7.9: met |
| Longest stall, ms | | None / 3.0 / 1.6 |

#### From inception, over Sampled Values

**The target is missed.** The scenario of `inception` with `--process-bus`, 120 substations and 3 x 600 faults on one 32-core VM, alternating with release 0.6.0. No run tripped a healthy element.

| | Target | 2c6b9f0d | 0.6.0 |
|---|---|---|---|
| Faults up to 30 ohm within 15 ms of inception, paths up to 10 ms | 95% | 91 / 52 / 87% of 396 | 73 / 59 / 67% of 373 |
| The same, from the start of the waveforms | | 85 / 39 / 78% | 66 / 48 / 59% |
| Bolted faults that take over 10 ms to detect, of 883 | 2% | 1.6% | 12.5% |
| Faults on time | | 600 / 588 / 599 | 596 / 583 / 595 |
| Host stalls | | 65 / 6,624 / 1 | 4 / 1,189 / 0 |

In virtual time, with `[grid] waveforms`, 111 of 113 such faults meet 15 ms. [The journal](time-to-the-trip-signal.md) has the stages, and runs on a busier host.
`build/bin/protection_study storm --fourier --round-trip-ms 10` gives the times of the rule and the interlock alone.

#### Overload

The same build, in runs of 5 to 10 s. The last row is `overload`, which misses its target. Its masters' cores are saturated, and each run violated P4.

| Substations; faults a second | On time | Needless handovers | Latency above path delay, mean, ms |
|---|---|---|---|
| 120 with `station_layouts = "mixed"`; 20 | 200 of 200 | 0 | 0.30 |
| 120; 200 | 1,000 of 1,000 | 5 | 0.53 |
| 240; 100 | 500 of 500 | 0 | 0.51 |
| 360; 20 | 160 of 160 | 0 | 0.81 |
| 360; 200 | 145 / 206 / 422 of 1,000 | 1 / 3 / 7 | |

#### Fewer cores

`storm`, 3 x 8, `--seed 940100`, under `taskset`, at 3c5aa5a on an idle host. All runs were valid.

| Cores | On time, of 480 | Latency above path delay, mean, ms | Longest stall, ms |
|---|---|---|---|
| 16 | 480 | 0.32 / 0.28 / 0.29 | None |
| 11 | 480 | 0.43 / 0.42 / 0.45 | 21 |
| 8 | 479 | 0.71 / 0.79 / 0.76 | 46 |

#### Other rows

| Row, N x S, commit | Figure | Target | Measured | Verdict |
|---|---|---|---|---|
| `kill`, 3 x 75, 335744f | Interrupted faults on time, 150 kills | 99% | 173 of 173; of all faults, 4,500 of 4,500; stalls to 3.6 ms | Met on an idle host |
| `kill-slow`, 3 x 75, 335744f | The same, 150 kills | 99% | 178 of 178; of all faults, 4,500 of 4,500; stalls to 2.6 ms | Met on an idle host |
| `kill`, `kill`, `kill-slow`, 75 each, b8d12e0 | All faults on time, with 186 to 257 s of steal time a run | | 1,393 / 1,494 / 1,498 of 1,500; in the second, 61 of 65 interrupted faults | Missed on a busy host |
| `pause`, 3 x 25, `--seed 316536807`, fd00fc8 | Faults on time | 99.9% | 1,500 of 1,500; stalls to 2.8 ms | Met on an idle host |
| | The same seeds, with 22 to 94 s of steal time a run | | 1,473 of 1,500; stalls to 487 ms | Missed on a busy host |
| `quiet`, 6 x 100, 335744f | Trips; handovers | 0; under 1 a minute | 0; 0; stalls to 5.7 ms | Met |
| `etcd`, 1 x 12, c9fdce4 | Median of 10 kills, to a command or a write | 4 times sooner | 11.1 ms; etcd 69.9 ms, tuned 1 / 20 | Met: 6.3 times |
| | Steady command or write, p50 | | 4.3 ms; etcd 11.4 ms | |
| `ingest`, 3 replays of 8 s, on a busy machine | A master's mean load, % of a core | 30 | 31 / 32 / 27; with `waveforms` 32 / 27 / 27 | At the limit |

None of these runs violated a promise.

`bench/rolling/rolling_benchmark.py DIR --seed 830411 --seconds 110` had 2,200 of 2,200 faults on time at 975f6c1, through
264 replacements of the 120 substations, 6 master restarts and the first two rounds of a key rotation.

| `wabp run scenarios/FILE`, at 04d94f3 unless stated | Target | Measured, each with no violation |
|---|---|---|
| `crash_mid_decision.toml`, `--seed` 1 to 10, d8a487c | 9 of 10 on time | 10 of 10 |
| `required_end_cut.toml` | Refused, naming the end | Refused: `missing_frames`, s0020 |
| `both_masters_restart.toml` | Every decision kept | Kept; 21 of 21 faults on time |
| `velmora_storm.toml`, three seeds at eb9450b and one run at f201c31 | 1,432 processes | 1,432; 19 / 19 / 19 / 20 of 20 on time; stalls to 64 ms |
| The same storm on case1354pegase / case_ACTIVSg2000 / scigrid-de, d8a487c | | 1,232 / 1,278 / 499 processes; 19 / 13 / 19 of 20 on time |
| `make demo`, and `taskset -c 0,1 make demo` | | 20 of 20 on time in both, with 120 and 16 substations |

The tag `baseline` and commit 2d96436 ran alternately on the same three seeds (`--rows storm --seconds 20 --seed 951200 --wabp FILE`).
Each ran with its own testbed, which accounts for much of the difference. The baseline's cores waited 25 to 39 s a run for
the host, and those of 2d96436 at most 1.1 s.

| | `baseline` | 2d96436 |
|---|---|---|
| Faults on time, of 400 | 388 / 395 / 398 | 400 / 400 / 399 |
| Latency above path delay, mean, ms | 0.96 / 0.69 / 0.47 | 0.27 / 0.25 / 0.27 |
| The same, maximum, ms | 10.9 / 7.0 / 6.7 | 0.82 / 0.70 / 1.15 |
| Last required frame to command sent, p50, us | 68 / 63 / 60 | 33 / 28 / 35 |
| The same, maximum, us | 4,160 / 2,970 / 1,310 | 140 / 110 / 113 |
| Bolted faults within 15 ms of inception, % | 88 / 95 / 97 | 100 / 100 / 97 |
| Resident set of the largest substation, MB | 9.3 | 7.5 |
| Longest stall, ms | 212 / 156 / 49 | None / 1.1 / none |

### The etcd comparison

Three etcd members run on loopback, and a proxy delays their peer traffic by 4 ms each way. The conditions favor etcd: its
client has no path delay, its paths have no jitter or loss, and after a kill the client starts a write on both survivors
every 2 ms. The comparison takes the tuning with the lowest median failover time, from heartbeat / election timeouts of
1 / 10, 1 / 15, 1 / 20, 2 / 30 and 5 / 50 ms. A steady write is durable on two members, whereas a wabp command does not wait
for a disk, so the steady-state columns compare different guarantees.
