# Where the time goes on many machines

## Questions that one machine cannot answer

On one machine, every node shares one clock, one kernel and one pool of cores, and a datagram takes 5 us. These need separate machines, in this order:

1. **One area on 32 machines.** Do the default leases stay quiet on hosts that stall independently? Are a storm's misses then the paired probe's, or does the product add its own, for example
   through the far end's confirmation? What do real power losses and partitions do?
2. **The whole grid on about 200 machines.** Do the grid replicas, the sequencer and the record streams keep a run of 16 storms valid, and is any area worse than its probe?

`bench/hosts/time_breakdown.py` prints every table below from the runs' `report.json`. The machines are AMD EPYC VMs on shared hosts, joined by a tunnel that runs on their own cores (MTU 1,500).
Their speeds differ by up to a factor of two, and vary between runs.

## Before any speed work: one area on 32 machines

A coordinator with 4 cores, two masters with 8, and five witnesses and 24 hosts of substations with 2. `many_machines_storm.toml`, default settings, commit 372654c with the CPU measurements. One run each.

| Run | Missed of 400 | Paired probe late | Handovers | Violations |
|---|---|---|---|---|
| 372654c, `added` | 383, of which 359 at the stage `master` | 20.7% | 6 | 0 |
| The same, `total` | 358 | 9.9% | 3 | 85 of P4 |
| 0.6.0, the same seed | 204 | Single probes 9% | 142 | 0 |
| 0.6.0, another seed, minutes later | 345 | | 92 | 126 |
| 372654c, one fault a second | 4 of 20 | 7.7% | 6 | 0 |

| Share of all cores, % | User | Kernel | Disk | Stolen | Idle | Daemons | Emulator |
|---|---|---|---|---|---|---|---|
| Masters' hosts, 8 cores | 14 | 30 | 3 | 26 | 28 | 14, which is 1.15 cores | 4 |
| Substations' hosts, 2 cores: median (most) | 15 (44) | 25 (37) | 3 (6) | 6 (51) | 42 | 21 (38) | 8 (10) |

**The machines were busy, and the master's thread was saturated,** so its queue never drained. On one machine the same defect cost 2% of the faults; here it cost 96%. The violations are substations' refusals of healthy zones, which masters
that far behind could not answer. With one fault a second a master still took 44% of a core, and a witness alone on its host 22% plus 26% for its emulator and tunnel. Most of that is 2,000 bids a second to each witness, under a lease of over 20 ms.

Wrong guess: that the steal time came from halted virtual cores that had to be woken. A process that spun on every core at idle priority halved the steal time of the masters' hosts, but the probe got later (11.6% against 7.7% at one fault a second, and 30% in a storm).
The hosts were simply oversubscribed.

So the order of work was: the master's time for each frame, its behavior in overload, and then the number of datagrams and wake-ups.

## After the faster codec and the master's queue: 32 other machines

Commit 321c494, which also has the [bid interval that adapts](adaptive-leases.md#a-bid-interval-that-adapts). The master's thread took 60% of a core, and the stage `master` had 1 of 192 misses.

| Run | Missed | Paired probe late | Handovers | Violations |
|---|---|---|---|---|
| Storm, `added` | 79 of 400 | 8.7% | 4 | 0 |
| 0.6.0, the same seed; invalid | 51 of 400 | Single probes 3.2%, against 4.7% above | 123 | 0 |
| Storm, `total`; invalid | 89 of 400 | 6.8% | 21 | 0 |
| Storm, another seed | 24 of 400 | 4.1% | 6 | 0 |
| Three power losses, three partitions and three link cuts; invalid | 198 of 1,500 | 9.6% | 35 | 0 |
| 60 process kills; invalid | 345 of 1,840; 21 of the 60 interrupted ones | 6.3% | 93 | 156 |

Four of the 29 hosts of substations had 33 to 49% of their time stolen, and the others mostly under 4%. The misses were theirs: at four substations 55 to 67% of the faults were missed. A storm strikes few lines, while the probe visits all in turn, so the two shares differ
by chance, in either direction. The report therefore also weights each line's probes by its faults.

These runs and the first ones of the whole grid found five defects of the testbed. [Their entry](valid-runs-on-noisy-machines.md) has them.

## The whole grid on 199 machines

1,400 substations and 32 masters, with 20 faults a second in each of 16 areas. Masters had 4 cores; 16 distributors, 20 hosts of witnesses and 130 hosts of ten substations had 2.

| Commit | Run | Result |
|---|---|---|
| 505f89c | 20 s | Ended after 1 s: one replica was 200 ms behind |
| fc99585 | 20 s | Ended after 7 s: seven replicas were 1.7 to 5.9 s behind, at 65 to 80% of a core |
| 6fdfc6d, with the [faster solver](grid-solver.md#three-sequences-at-once), on other machines | 20 s, twice | 45.6 and 46.6% missed, probe 24.2 and 24.8%; 27 and 0 violations |
| The same without real-time priorities | 20 s | 55.7% missed, probe 12.1%; 56 violations. The tunnel then outranks the emulator and the daemons, so the probe gains and the faults lose |
| The same with them | 72 s, four holders killed, two masters' machines without power | 46.2% of 23,040 missed, probe 23.3%; 103 violations; 63 MB of records, checked in 16 s |

These binaries lacked the masters' shedding of routine frames, which the commits gained later by a rebase. The last run in detail:

| Phase of the faults on time, ms | Floor, p50 | p50 / p90 / p99 / max | Above the floor |
| --- | --- | --- | --- |
| Detection | 1.00 | 1.00 / 2.00 / 6.00 / 49.00 | 0.00 / 0.00 / 0.00 / 0.00 |
| Frames to the master | 6.32 | 10.02 / 18.78 / 36.96 / 79.08 | 3.33 / 12.47 / 31.02 / 73.54 |
| Master | 0.00 | 0.27 / 1.23 / 4.09 / 8.40 | 0.27 / 1.23 / 4.09 / 8.40 |
| Command, until verified | 6.32 | 10.13 / 13.15 / 14.49 / 14.85 | 3.70 / 7.06 / 9.53 / 11.60 |
| Interlock | 0.00 | 0.00 / 0.43 / 4.80 / 8.56 | 0.00 / 0.43 / 4.80 / 8.56 |
| From the last required frame | 6.32 | 10.98 / 13.96 / 14.82 / 14.96 | 4.56 / 8.13 / 10.58 / 12.03 |
| From inception | 13.74 | 22.69 / 31.82 / 49.92 / 90.92 | 8.81 / 18.09 / 36.64 / 77.20 |
| From inception, with the misses |  | 34.50 / miss / miss / miss |  |

| Hosts: % of all cores, median (most) | Count | user | kernel | disk | steal | idle | master | substation | emulator | distributor |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| distributor | 16 | 14.5 (18) | 14.5 (20) | 0.1 (0) | 6.0 (26) | 63.8 (78) | 0.0 (0) | 0.0 (0) | 0.0 (0) | 14.5 (20) |
| master | 26 | 17.1 (24) | 40.0 (46) | 1.6 (3) | 7.3 (43) | 32.1 (45) | 17.5 (23) | 0.0 (0) | 5.7 (6) | 0.0 (0) |
| other | 5 | 15.7 (17) | 36.7 (43) | 1.1 (2) | 3.2 (19) | 37.4 (60) | 0.0 (0) | 0.0 (0) | 4.7 (5) | 0.0 (0) |
| substation | 150 | 23.5 (48) | 39.5 (57) | 0.8 (3) | 4.1 (38) | 28.6 (48) | 0.0 (0) | 30.3 (41) | 13.7 (20) | 0.0 (0) |

("Other" are the coordinator and the four hosts whose master was killed.)

**The machines were busy.** A host of substations was idle for 29% of the time, and its daemons and emulator preempt the tunnel, so bursts queued there: the heartbeats between hosts saw 1,215 outages. A master took 70% of a core at the median and 92% at most, beside
up to 43% of stolen time, and in some areas both fell 500 ms behind. Their substations then refused healthy zones, which are 101 of the violations; the checker is right about those.

## The whole grid with more cores

Question: are those misses and violations gone once a master sheds routine frames, and the hosts have headroom? The same 199 machines, with 6 cores for a master and 4 for ten substations.

It has no answer. On that set of machines over half of the machines lacked links to some others, and the programs could not be copied to most. I had queued the run behind the copy without looking at its result, so finding that out took 20 minutes and 255 core-hours.
Check the links with a trivial command before anything else.

## One area on 32 machines, after the speed work

Question: what remains once the masters keep up, and a master receives 22,000 datagrams a second instead of 31,000? Commit 5fa1c99 and 0.6.0 alternated on a third set of 32 machines of the same sizes, with default settings.

| Run | Exit status | Violations | Missed | Probe late, all / faulted lines | Worst area (its probe) | Interrupted faults missed | Handovers | Miss stages | Simulator lag, p99.9, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 5fa1c99 storm-541 | 0 | 0 | 28 of 400, 7.00% | 1.71% / 2.60% | 7.00% (1.71% / 2.60%) |  | 1 | master 2, network 22, substation 1, testbed 3 | 3.7 |
| 0.6.0 storm-541 | 0 | 0 | 69 of 400, 17.25% |  | 17.25% () |  | 144 |  |  |
| 5fa1c99 storm-542 | 0 | 0 | 57 of 400, 14.25% | 5.57% / 9.12% | 14.25% (5.57% / 9.12%) |  | 8 | frames 1, master 1, network 41, substation 4, testbed 10 | 3.5 |
| 0.6.0 storm-542 | 0 | 0 | 54 of 400, 13.50% |  | 13.50% () |  | 134 |  |  |
| 5fa1c99 storm-543 | 0 | 0 | 22 of 400, 5.50% | 3.73% / 3.85% | 5.50% (3.73% / 3.85%) |  | 6 | authority 1, network 19, testbed 2 | 4.4 |
| 0.6.0 storm-543 | 0 | 0 | 47 of 400, 11.75% |  | 11.75% () |  | 190 |  |  |
| 5fa1c99 storm-541-total | 0 | 0 | 7 of 400, 1.75% | 0.71% / 0.72% | 1.75% (0.71% / 0.72%) |  | 0 | network 6, substation 1 | 2.5 |

The three storms of 5fa1c99 with `added`:

| Phase of the faults on time, ms | Floor, p50 | p50 / p90 / p99 / max | Above the floor |
| --- | --- | --- | --- |
| Detection | 1.00 | 1.00 / 1.00 / 4.00 / 14.00 | 0.00 / 0.00 / 0.00 / 0.00 |
| Frames to the master | 6.56 | 8.62 / 12.25 / 22.09 / 76.71 | 1.96 / 5.37 / 14.43 / 71.52 |
| Master | 0.00 | 0.16 / 0.61 / 2.16 / 5.89 | 0.16 / 0.61 / 2.16 / 5.89 |
| Command, until verified | 6.56 | 8.71 / 11.73 / 14.34 / 14.74 | 2.01 / 4.72 / 7.12 / 9.80 |
| Interlock | 0.00 | 0.00 / 0.00 / 3.13 / 5.31 | 0.00 / 0.00 / 3.13 / 5.31 |
| From the last required frame | 6.56 | 9.04 / 12.13 / 14.56 / 14.93 | 2.37 / 5.30 / 7.97 / 9.92 |
| From inception | 14.23 | 18.91 / 25.13 / 36.05 / 85.52 | 4.57 / 10.07 / 21.10 / 74.15 |
| From inception, with the misses |  | 19.48 / 34.43 / miss / miss |  |

| Hosts: % of all cores, median (most) | Count | user | kernel | disk | steal | idle | master | substation | emulator | distributor |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| distributor | 3 | 1.8 (2) | 11.8 (12) | 0.1 (0) | 3.0 (5) | 83.4 (85) | 0.0 (0) | 0.0 (0) | 0.0 (0) | 2.2 (2) |
| master | 6 | 7.6 (8) | 23.2 (26) | 1.7 (2) | 18.1 (27) | 49.6 (67) | 7.9 (8) | 0.0 (0) | 3.4 (4) | 0.0 (0) |
| substation | 87 | 5.5 (34) | 15.0 (24) | 0.5 (1) | 6.8 (50) | 69.9 (88) | 0.0 (0) | 13.3 (20) | 4.6 (6) | 0.0 (0) |

**The limit** is the detection plus the two injected paths, 14.2 ms at the median, and a run cannot miss less than its probe. The median took 1.33 times that limit, and the misses were 1.4 to 2.7 times the probe's on the faulted lines.

**The machines mostly waited:** they were idle for 50 to 70% of the time. Of the 4.6 ms above the limit at the median, 4.0 are two crossings of the real network, and 0.16 the master.

**The last ones were on slower machines.** Of 107 misses, 82 were commands that the network or the receiving host delayed, and 15 had a stalled link emulator; single hosts had half of their time stolen. One lacked authority, and three were the master's.

**What stands in the way:** a command has 15 ms less its path, and these hosts stall for longer than that. The gap to the probe is not traced. A command leaves in the burst of a fault's frames, a probe at any time; and a command also passes the link emulator, which the probe bypasses.
Probes that pass the emulator and are sent with each decision would tell those two apart.

## Failures on the same 32 machines

Commit 5fa1c99. Every run was valid.

| Run | Interrupted faults missed, of 60 | The others missed | Probe late | Missed for authority | Real outages | Violations |
|---|---|---|---|---|---|---|
| Process kills, seed 544 | 23 | 13.0% | 4.8% | 16 | 43 | 0 |
| Seed 547 | 21 | 13.9% | 5.3% | 23 | 270 | 1 |
| Pauses, seed 545 | 29 | 10.3% | 5.3% | 32 | 88 | 0 |
| 0.6.0 | 22 | 10.7% | | | | 0 |
| Pauses, seed 546 | 29 | 7.4% | 2.5% | 35 | 0 | 0 |
| 0.6.0 | 18 | 7.5% | | | | 0 |

The violation is a gap of 108 ms in the history of s0029 at 33.87 s, about a second after 82 outages. Its [cause](bugs/needless-gap-beside-a-restarting-standby.md#if-picked-up-frames-are-lost-too) is fixed.

**Pauses are worse than with 0.6.0.** [The watchdog's entry](watchdog-on-noisy-machines.md) has the trace and the changes since.

One storm of 75 s with real failures had no violation and no unsaved decision. It missed 12.7% of 1,500 faults, beside 9.7% of the probe pairs.

| Failure | Faults missed while it lasted |
|---|---|
| Power loss of a master's machine, for 7 s | 23 of 156 |
| Of a witness's | 10 of 141 |
| Of five substations' | 29 of 139 |
| Partition of a master's machine, for 3 s | 16 of 51 |
| Of two witnesses' | 9 of 53 |
| Of two machines of substations | 8 of 64 |
| Three link cuts of 1 s | 3 of 64 |

## The whole grid with headroom

Question: is a run of the whole grid valid and free of violations once a master sheds routine frames, receives a third fewer datagrams, and no host is saturated? One machine cannot carry it in real time.
The smallest cluster that answers it has 199 machines: 6 cores for a master, 3 for ten substations, and 2 for a distributor or four witnesses.

Commit 4ae4ff9, `many_machines_all_areas.toml` with default settings. Only the third run had the two power losses, and it also lacked one host of ten substations, whose clock was 2.1 ms off.

| Run | Exit status | Violations | Missed | Probe late, all / faulted lines | Worst area (its probe) | Interrupted faults missed | Handovers | Miss stages | Simulator lag, p99.9, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Seed 601 | 1 | 12 | 4652 of 23040, 20.19% | 8.63% / 8.74% | 45.14% (16.30% / 15.03%) | 2 of 4, 50.00% | 1946 | frames 53, master 128, authority 1282, network 1894, substation 450, testbed 845 | 864.6 |
| Seed 602-total | 0 | 0 | 4246 of 23040, 18.43% | 8.08% / 7.69% | 35.69% (15.92% / 13.90%) | 2 of 4, 50.00% | 1256 | frames 56, master 126, authority 879, network 1889, substation 849, testbed 447 | 108.1 |
| Seed 603 | 0 | 0 | 4450 of 23040, 19.31% | 10.24% / 9.80% | 35.42% (14.67% / 16.45%) | 1 of 4, 25.00% | 1886 | frames 270, master 67, authority 1236, network 1910, substation 499, testbed 468 | 29.5 |

**Every run was valid,** and the misses fell from 46 to 20%. The 12 violations are substations' refusals of healthy zones. The records took 60 MB a run.

**The witnesses' machines were busy, and the rest waited.** Hosts of masters and of substations were idle for over half of the time, but those of four witnesses for 11%. A witness takes 0.45 of a core with its emulator and its share of the tunnel, against 0.1 for another substation.
Those 20 hosts were in 4,891 of the first run's 4,986 network outages. A lease ends 38 ms after its bid at most, so their queues of 50 to 150 ms lapsed it: that is the 1,900 handovers and the 1,250 misses for authority. I had sized them from a run in which every host was saturated, where that did not show.

## One core for two substations

Question: the largest run fits the budget only if a machine of two substations has one core, on which the daemons preempt the tunnel. Does that work, and does a witness need a second core? One area on 56 machines answers it.

Commit 4ae4ff9, a storm of 400 faults on 88 substations. No run had a violation. One master's host had 40% of its time stolen throughout, and single hosts of substations up to 71%.

| Witness's cores | Substations' scheduler | Seed | Missed | Probe late | Handovers | For authority |
|---|---|---|---|---|---|---|
| 2 | Real-time | 611 | 27.3% | 12.0% | 6 | 3 |
| 1 | Real-time | 611 | 17.8% | 9.2% | 9 | 5 |
| 2 | Default | 611 | 13.5% | 7.7% | 10 | 3 |
| 2 | Real-time | 612 | 19.8% | 12.5% | 3 | 0 |
| 2 | Default | 612 | 23.8%; invalid, because one emulator fell behind | 12.5% | 1 | 0 |

A sixth run did not count: my script let five hosts time out before it began.

One core is enough. A host of two substations was idle for 60% of the time, and a witness's for 42%. Without real-time priorities the misses move from the network's stage to the emulator's, and the ratio to the probe stays at 1.6 to 2.3.

The faults of the stalling master were missed 1.5 to 3.4 times as often as its peer's, although its probes were only 1.4 to 2.3 times as late. **A probe is timed from its sending, so it omits the stalls of its sender,** during which a master's deadline runs.
Each host now also counts the pairs from their due times, with one for each interval of a stall. That is a second figure, to explain the gap; the targets stay with the first.

## The whole grid on 500 machines

Questions: with each witness on a machine of its own, do the authority's misses fall to one area's level? And does anything in the product or the testbed grow with the number of machines, such as the coordinator's
connections, the feed, or the records? Only separate machines show that. The smallest cluster with at most two substations on a machine has 660 of those and 80 witnesses with one core each, 32 masters with 6, 16 distributors with 3, and a coordinator with 8.

The pool refused more than 500 machines that day. So the other 1,320 substations share 371 machines with 2 cores, three or four on each.
The coordinator had 6 cores. The product is that of ad30ec2, with default settings. In every run, four holders were killed in mid-decision at 60 s, and two masters' machines lost their power within the next 6 s.

| Run | Exit status | Violations | Missed | Probe late, all / faulted lines | From its due time | Worst area (its probe) | Interrupted faults missed | Handovers | Miss stages | Simulator lag, p99.9, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Seed 621 | 0 | 0 | 1148 of 23040, 4.98% | 2.83% / 2.77% | 3.19% | 11.32% (5.17% / 6.65%) | 1 of 4, 25.00% | 351 | frames 5, master 38, authority 39, network 773, substation 205, testbed 88 | 20.0 |
| Seed 622-total | 0 | 0 | 954 of 23040, 4.14% | 1.17% / 1.38% | 1.25% | 15.21% (4.34% / 6.72%) | 0 of 4, 0.00% | 387 | frames 9, master 28, authority 35, network 457, substation 333, testbed 91 | 24.8 |
| Seed 623 | 0 | 0 | 1449 of 23040, 6.29% | 3.70% / 3.62% | 4.08% | 11.60% (5.44% / 5.91%) | 0 of 4, 0.00% | 346 | frames 7, master 27, authority 29, network 1007, substation 236, testbed 143 | 27.0 |
| Seed 624 | 0 | 0 | 1608 of 23040, 6.98% | 3.32% / 3.63% | 3.67% | 14.38% (3.27% / 4.33%) | 1 of 4, 25.00% | 307 | frames 14, master 48, authority 24, network 1094, substation 246, testbed 182 | 73.2 |

All four are valid. The first had one flag of P6, which was [the checker's error](valid-runs-on-noisy-machines.md); the table has the verdict after its correction. In two runs, outages of the testbed held back trip signals, so 8 and 16 breaker-failure stages tripped for breakers that had not failed.

The three runs with `added`:

| Phase of the faults on time, ms | Floor, p50 | p50 / p90 / p99 / max | Above the floor |
| --- | --- | --- | --- |
| Detection | 1.00 | 1.00 / 1.00 / 4.00 / 68.00 | 0.00 / 0.00 / 0.00 / 0.00 |
| Frames to the master | 6.19 | 8.21 / 11.04 / 18.18 / 78.91 | 1.67 / 4.36 / 11.87 / 71.74 |
| Master | 0.00 | 0.17 / 0.59 / 1.90 / 7.71 | 0.17 / 0.59 / 1.90 / 7.71 |
| Command, until verified | 6.19 | 8.22 / 10.77 / 13.68 / 14.87 | 1.71 / 4.17 / 7.38 / 11.95 |
| Interlock | 0.00 | 0.00 / 0.74 / 5.30 / 10.64 | 0.00 / 0.74 / 5.30 / 10.64 |
| From the last required frame | 6.19 | 8.68 / 11.39 / 14.18 / 14.96 | 2.17 / 5.26 / 8.71 / 12.04 |
| From inception | 13.52 | 17.97 / 23.26 / 31.65 / 88.39 | 4.17 / 8.93 / 17.23 / 73.05 |
| From inception, with the misses |  | 18.43 / 25.97 / miss / miss |  |

| Hosts: % of all cores, median (most) | Count | user | kernel | disk | steal | idle | master | substation | emulator | distributor |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| distributor | 48 | 7.3 (9) | 11.8 (17) | 0.1 (0) | 2.1 (18) | 78.7 (86) | 0.0 (0) | 0.0 (0) | 0.0 (0) | 6.9 (9) |
| master | 78 | 9.0 (12) | 26.9 (32) | 1.6 (3) | 7.2 (58) | 53.4 (69) | 9.4 (11) | 0.0 (0) | 4.4 (5) | 0.0 (0) |
| other | 15 | 7.3 (10) | 25.1 (28) | 1.2 (1) | 7.7 (14) | 56.8 (81) | 0.0 (0) | 0.0 (0) | 3.6 (4) | 0.0 (0) |
| substation | 1353 | 6.6 (59) | 14.1 (51) | 0.4 (1) | 2.6 (55) | 69.2 (93) | 0.0 (0) | 11.2 (26) | 4.0 (17) | 0.0 (0) |

| Target | Result |
|---|---|
| Misses within 1.5 times the probe's | Missed: 1.76, 1.70 and 2.10 times; with `total`, 3.5 |
| Within twice the probe's in the worst area | Missed: 2.2, 2.1 and 4.4 times; with `total`, 3.5 |
| Simulator lag under 10 ms at p99.9 | Missed: 20 to 73 ms. It was 16 to 21 ms in nearly all areas alike, which points at stalls of the sequencer's host; not traced |
| Records under 50 MB | Missed: 60 to 64 MB for 72 s, which is 50 to 53 MB for 60 s |
| 99.9% on time with `total` | Missed: 95.9%, beside a probe of 98.8% |

**Nothing grew with the number of machines.** Every area was protected within 2 s of the start, the coordinator was idle for 81% of the time, and the records are as large as on 199 machines. With witnesses on machines of their own, the misses for authority fell from 5.4% to 0.13%, and the handovers from 1,900 to 340.

**Failures cost little.** Of the 16 faults that a kill interrupted, 14 were on time. The eight power losses struck five holders, and 6 of the 55 faults in the next half second of those five areas were missed. No power loss was timed to interrupt a decision.

**The machines waited,** for 53 to 79% of the time. The median from inception is 18.0 ms against a floor of 13.5. The master takes 0.17 ms of that gap, and the two crossings of the real network 3.4.

**What stands in the way.** The stage `network` alone is 1.2 to 1.4 times the probe's share, and 1.05 to 1.3 times that of the probe from its due time. So my guess that the sender's stalls explain the gap was mostly wrong: they add a tenth to the probe.
The rest is what the probe does not cross. The stage `substation` adds 1.0 point, and is mostly the interlock, which needs the far end's records over a third real path. The link emulator's stalls add 0.6 points, and the master 0.16.
With `total`, the interlock's misses double, from 160 to 300. There every datagram also passes the receiving host's delay line, and the probe does not; that was not traced further.
A further gain must come from the interlock, which cannot be weakened without healthy trips on pulses, or from quieter machines.

A stall also leaves the zones beside a fault unobserved, and those are refused: 790 to 3,340 rows for healthy zones in a run, against 60 for 400 faults on 32 machines.

## Failures on 32 machines, after the work on the watchdog

Question: does the [watchdog's change](watchdog-on-noisy-machines.md) end the regression under pauses on real machines, whose noise the simulator only models? And what does the loss of the holder's whole host cost there, beside a crash of its process?

Commit f9654bf, with one alarm's fix, alternated with 0.6.0 on a fourth set of 32 machines, which was the noisiest. `hostloss` is `many_machines_failures.toml` with `scope = "host"` on its kills, so the watchdog dies too.

| Run | Exit status | Violations | Missed | Probe late, all / faulted lines | From its due time | Interrupted faults missed | Handovers | Miss stages |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| pauses-631 | 0 | 0 | 281 of 1240, 22.66% | 10.43% / 9.00% | 11.90% | 27 of 60, 45.00% | 95 | frames 2, master 29, authority 33, network 168, substation 20, testbed 29 |
| 0.6.0 pauses-631 | 1 | 10 | 353 of 1240, 28.47% |  |  | 40 of 60, 66.67% | 475 |  |
| failures-634 | 0 | 0 | 329 of 1920, 17.14% | 8.34% / 7.53% | 8.44% | 23 of 60, 38.33% | 91 | frames 1, authority 6, network 262, substation 46, testbed 14 |
| storm-637 | 0 | 0 | 77 of 400, 19.25% | 11.59% / 11.46% | 11.74% |  | 8 | network 62, substation 12, testbed 3 |
| 0.6.0 storm-637 | 0 | 0 | 198 of 400, 49.50% |  |  |  | 191 |  |
| pauses-632 | 0 | 0 | 308 of 1240, 24.84% | 15.07% / 14.93% | 15.39% | 26 of 60, 43.33% | 92 | frames 3, master 8, authority 27, network 228, substation 27, testbed 15 |
| 0.6.0 pauses-632 | 3 | 0 | 436 of 1240, 35.16% |  |  | 43 of 60, 71.67% | 516 |  |
| hostloss-640 | 0 | 0 | 484 of 1920, 25.21% | 10.36% / 12.69% | 10.85% | 55 of 60, 91.67% | 108 | frames 8, master 10, authority 58, network 358, substation 30, testbed 20 |
| failures-635 | 1 | 1 | 641 of 1920, 33.39% | 14.32% / 14.34% | 15.93% | 36 of 60, 60.00% | 141 | frames 13, master 31, authority 32, network 471, substation 36, testbed 58 |
| storm-638 | 0 | 0 | 26 of 400, 6.50% | 13.79% / 13.19% | 19.35% |  | 3 | master 1, authority 1, network 19, substation 2, testbed 3 |
| 0.6.0 storm-638 | 0 | 0 | 75 of 400, 18.75% |  |  |  | 94 |  |
| pauses-633 | 0 | 0 | 346 of 1240, 27.90% | 13.53% / 11.34% | 15.56% | 22 of 60, 36.67% | 104 | master 40, authority 30, network 209, substation 24, testbed 43 |
| 0.6.0 pauses-633 | 0 | 0 | 347 of 1240, 27.98% |  |  | 42 of 60, 70.00% | 560 |  |
| failures-636 | 0 | 0 | 281 of 1920, 14.64% | 7.13% / 5.29% | 7.25% | 12 of 60, 20.00% | 94 | frames 1, master 2, authority 8, network 221, substation 29, testbed 20 |
| storm-639 | 0 | 0 | 44 of 400, 11.00% | 6.07% / 5.29% | 6.21% |  | 10 | network 37, substation 6, testbed 1 |
| 0.6.0 storm-639 | 0 | 0 | 108 of 400, 27.00% |  |  |  | 154 |  |
| storm-639-total | 0 | 0 | 34 of 400, 8.50% | 2.67% / 3.90% | 2.69% |  | 13 | authority 1, network 20, substation 9, testbed 4 |

| Target | Result |
|---|---|
| Storm misses within 1.25 times the probe's, plus 0.1 point | Met in one run of three: 1.66, 0.47 and 1.81 times. 0.6.0 missed 2.5 to 2.9 times as many |
| 0.3% for authority; a tenth of 0.6.0's handovers | Met: 1 of 1,200; 21 against 439 |
| Kills: at most twice the others' misses, plus 2 points | Met in two runs of three: 38, 60 and 20%, against limits of 35, 67 and 31% |
| Pauses: more on time than with 0.6.0 | Met: 105 of 180 against 55. The regression is gone |

The loss of the whole host makes 55 of 60 interrupted faults late, because the lease has grown to cover the noise. That is the price of the adaptive lease; no timely handover exists under it.

The one violation is a gap of 15 ms for s0049, at the end of a fault whose command it had rejected as late, while one master was restarting and shortly before the next kill. That fits [the known remainder](bugs/needless-gap-beside-a-restarting-standby.md#if-picked-up-frames-are-lost-too), in which the gap is right
and the checker cannot know it. I did not confirm that from the logs.

The four clusters of these last sections took 98, 6, 242 and 23 core-hours.

## One area on 32 machines, after the trial of leases

Three storms of 1,360 faults with the [lease that was kept](leases-on-real-machines.md), whose masters did not yet poll. They missed 20.4, 18.5 and 17.6%, beside 13.9, 10.6 and 10.1% of the probe's pairs, without a violation.

| Phase of the faults on time, ms | Floor, p50 | p50 / p90 / p99 / max | Above the floor |
| --- | --- | --- | --- |
| Detection | 1.00 | 1.00 / 1.00 / 5.00 / 34.00 | 0.00 / 0.00 / 0.00 / 0.00 |
| Frames to the master | 6.16 | 8.68 / 13.09 / 23.85 / 71.14 | 2.19 / 6.74 / 17.88 / 65.07 |
| Master | 0.00 | 0.16 / 0.45 / 1.16 / 5.74 | 0.16 / 0.45 / 1.16 / 5.74 |
| Command, until verified | 6.16 | 8.74 / 12.06 / 14.23 / 14.79 | 2.26 / 5.62 / 8.41 / 11.15 |
| Interlock | 0.00 | 0.00 / 0.70 / 5.11 / 7.84 | 0.00 / 0.70 / 5.11 / 7.84 |
| From the last required frame | 6.16 | 9.13 / 12.46 / 14.60 / 14.93 | 2.76 / 6.29 / 9.24 / 11.59 |
| From inception | 13.46 | 19.26 / 25.98 / 37.56 / 81.87 | 5.41 / 12.03 / 23.27 / 67.72 |
| From inception, with the misses |  | 20.51 / miss / miss / miss |  |

| Hosts: % of all cores, median (most) | Count | user | kernel | disk | steal | idle | master | substation | emulator | distributor |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| distributor | 3 | 2.8 (3) | 15.8 (16) | 0.1 (0) | 10.8 (11) | 70.2 (79) | 0.0 (0) | 0.0 (0) | 0.0 (0) | 3.1 (3) |
| master | 6 | 7.8 (9) | 22.0 (24) | 1.8 (2) | 7.1 (15) | 60.4 (66) | 8.4 (9) | 0.0 (0) | 3.9 (4) | 0.0 (0) |
| substation | 87 | 8.8 (36) | 18.3 (30) | 0.5 (1) | 13.5 (59) | 51.7 (88) | 0.0 (0) | 15.0 (29) | 4.1 (7) | 0.0 (0) |

**The limit** is the detection and the two injected paths, 13.5 ms at the median. The median took 20.5 ms with the misses, which is 1.5 times that. The misses were 1.6 times the probe's, as were those of 0.7.0 just before.

**The machines waited** for 52 to 70% of the time. Of the 5.4 ms above the limit at the median, 4.5 are the two crossings of the real network, and 0.16 the master.

**The last ones were on slower machines.** Of 767 misses, 688 had the stage `network`, 72 `substation`, 5 `frames`, one each `master` and `testbed`, and none `authority`. Single hosts of substations had up to 59% of their time stolen.
These stages are the [corrected ones](causes-of-storm-misses.md); the sections above overstate the interlock and the emulator.

## The whole grid on 500 machines: no valid run

Questions: with polling masters, does the whole grid miss at most 1.5 times the probe's share? Do mixed stations and a trip delay keep every promise at that size, through real power losses and partitions? They are not answered.
The machines had the sizes of the earlier 500, and the build was a6de6095.

| Seed | Result |
|---|---|
| 1501 | All 16 distributors lost their connection to the coordinator at the start, and the run ended |
| 1502 | Invalid. 655 lost connections, a simulator up to 21 s behind, and 65% missed, five sixths of them at the stage `testbed`. The probe was 16% late, against 3% on the earlier machines |
| 1503 | Another machine as the coordinator: 385 lost connections. Abandoned |

The hosts in the run of seed 1502:

| Hosts: % of all cores, median (most) | Count | user | kernel | disk | steal | idle | master | substation | emulator | distributor |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| distributor | 9 | 11.8 (15) | 18.3 (23) | 0.1 (0) | 9.2 (43) | 55.5 (69) | 0.0 (0) | 0.0 (0) | 0.0 (0) | 13.7 (17) |
| master | 31 | 14.2 (20) | 29.2 (33) | 1.6 (2) | 25.2 (62) | 28.5 (50) | 18.9 (23) | 0.0 (0) | 7.4 (9) | 0.0 (0) |
| other | 2 | 13.7 (16) | 28.1 (29) | 0.9 (2) | 12.8 (21) | 44.6 (49) | 0.0 (0) | 0.0 (0) | 3.9 (8) | 0.0 (0) |
| substation | 451 | 7.8 (38) | 15.6 (45) | 0.5 (2) | 12.8 (72) | 58.0 (91) | 0.0 (0) | 9.3 (23) | 3.8 (13) | 0.0 (0) |

**The coordinator's tunnel was saturated, on machines that were far busier.** The median stolen time was 25% at the masters and 13% at the substations, against 7 and 3% before. The coordinator sent about 40,000 datagrams and 190 Mbit/s, dropped 26,000 packets, and had a round trip of up to 70 ms,
so its connections reached their timeout of 2 s. Wrong guess: that its machine was a slow one. A machine with no stolen time as a master had 55% as the coordinator, so the traffic itself costs its host that much.
From reading the code, the sequencer repeats all unacknowledged inputs to each of 16 replicas every 2 ms, so a replica that falls behind gets full datagrams and the load grows. The feed's code is that of the earlier valid runs. Whether the polling masters added to the stolen time is unknown.

The invalid run had two gaps like those of the trial of leases, and one flag of P6: the stage of a feeder's breaker at s0717, 0.3 s after held-back trip signals had started two other stages there. I did not trace it further.

Before another attempt, lighten the coordinator: give the collector a host of its own, and let the sequencer send each input once and repeat it only after a round trip. This attempt took 229 core-hours, of which 105 were the start of the machines.
The questions were written here only after it, because the commit that held them was lost in a failed merge.

## Mixed stations through real failures, on 32 machines

Questions: does one area with mixed stations and a trip delay keep every promise through real power losses and partitions? And do [late records](late-records.md) remove the refusals of healthy zones on hosts that really stall? One machine has neither a power loss of one host nor independent stalls.

The build was a6de6095, on a quieter set of machines. The run of 60 s had a trip delay of 100 ms, line and bus faults, and stuck breakers. One master, five substations, both masters at once and a witness lost their power in turn, and there were two partitions of 3 s.
**It had no violation and no unsaved decision.** Of 736 faults that were left to wabp, 17.8% were missed, beside 4.9% of the probe's pairs; 78 of those 131 had the stage `master`. The failures left 6,872 refusals of healthy zones, against 8,662 in a similar run of 0.7.0.

Three storms of 1,360 faults then alternated with 0.7.0. None had a violation.

| | 0.7.0 | a6de6095, with polling masters |
|---|---|---|
| Missed, % | 5.4 / 1.6 / 2.6 | 6.0 / 1.1 / 3.2 |
| The probe's pairs late, % | 3.1 / 0.9 / 1.4 | 6.2 / 0.7 / 1.6 |
| All misses as a multiple of the probe's | 1.8 | 1.2 |
| For authority or at the master | 13 | 2 |
| Refusals of healthy zones | 116 / 160 / 297 | 0 / 0 / 0 |

The totals do not differ, and the lower multiple rests on the first run, whose probe was twice as late. The cluster took 13 core-hours.

## One quiet machine: what the fixes since 0.7.0 cost

`many_machines_storm.toml` on one idle VM with 32 cores, seeds 7700 to 7703, alternating 0.7.0 and ef966ee4. Both had 1,600 of 1,600 faults on time, without a handover or a refusal of a healthy zone.

| | 0.7.0 | ef966ee4 |
|---|---|---|
| Latency above the path, p50, ms | 0.264 / 0.257 / 0.245 / 0.243 | 0.269 / 0.276 / 0.258 / 0.256 |
| Last required frame to command sent, p50, us | 49 / 45 / 45 / 44 | 50 / 50 / 49 / 52 |
| CPU time of the whole run, with the testbed, s | 285 / 277 / 274 / 273 | 296 / 287 / 285 / 290 |
| Datagrams, thousands | 1,534 / 1,545 / 1,550 / 1,575 | 1,549 / 1,556 / 1,561 / 1,578 |

So the fixes cost about 13 us a trip, 5% of CPU time and 0.7% of datagrams. Which of them takes the CPU time was not measured.

## The whole grid with a lighter coordinator

Questions, written before the machines were borrowed: with the changes since 0.7.0, are the whole grid's misses within 1.5 times the probe's? Does it keep every promise with mixed stations and a trip delay, through real power losses and partitions?
One machine cannot run 1,400 substations in real time, and 199 machines saturated the witnesses' hosts, so the layout is that of the earlier 500, with two hosts for the records.

Three changes lighten the coordinator:

- **The sequencer streams its log.** It used to repeat all unacknowledged inputs in one datagram, so a replica could receive only about 55 inputs a round trip, and a slow one made every batch full. Now an input is in four consecutive batches, and a replica keeps inputs that follow a gap and requests the missing ones.
  A first version rewound the stream at each gap instead. With 20% loss and a round trip of 44 ms, that left outages of 0.5 s.
- After its first measurement, a host probes the coordinator's clock a quarter as often: 1,000 datagrams a second in all, instead of 4,000.
- Other hosts collect the records and serve the time.

The product is that of e5a5b4db. **Both runs were valid, and no connection was lost** but through an injected failure. They took 181 core-hours, of which 93 were the start. Four holders were killed at 60 s in each.
The second had mixed stations, a trip delay of 100 ms, 560 bus faults and 560 stuck breakers. Five machines lost their power in it: one master's, both masters' of another area, a witness's, and one of four substations. Then six machines, two of them masters', were cut off for 5 s.

| Run | Violations | Missed | Probe late, all / faulted lines | Multiple | Worst area (its probe) | Interrupted faults missed | Handovers | Miss stages | Simulator lag, p99.9, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Single busbars, seed 1601 | 1 | 945 of 23,040, 4.10% | 2.50% / 2.30% | 1.64 | 11.81% (11.91%) | 2 of 4 | 270 | network 567, substation 156, frames 65, authority 64, testbed 62, master 31 | 108 |
| Mixed, with real failures, seed 1602 | 0 | 1,314 of 12,658, 10.38% | 5.21% / 5.12% | 1.99 | 28.92% (6.75%), whose masters both lost their power | 0 of 3 | 509 | network 742, master 226, testbed 175, frames 94, authority 61, substation 14 | 160 |

The violation is a [needless gap](bugs/needless-gaps-on-stalling-hosts.md) of 2 ms. No fault was unreported, and no decision unsaved. In the second run, 204 of the misses are `no_holder`, and 511 of 523 reclose and breaker-failure stages were on time.

| Phase of the faults on time, ms | Floor, p50 | Single busbars: p50 / p90 / p99 / max | Mixed: p50 / p90 / p99 / max |
| --- | --- | --- | --- |
| Detection, with the trip delay | 1.00 | 1.00 / 1.00 / 4.00 / 64.00 | 101.00 / 105.00 / 117.00 / 177.00 |
| Frames to the master | 6.25 | 8.05 / 10.57 / 23.25 / 68.41 | 8.78 / 12.45 / 29.77 / 76.21 |
| Master | 0.00 | 0.08 / 0.26 / 0.74 / 6.16 | 0.12 / 0.37 / 1.31 / 6.26 |
| Command, until verified | 6.25 | 8.02 / 10.17 / 13.26 / 14.82 | 7.83 / 10.32 / 13.72 / 14.77 |
| Interlock | 0.00 | 0.00 / 0.91 / 5.79 / 10.56 | 0 |
| From the last required frame | 6.25 | 8.35 / 10.57 / 13.81 / 14.90 | 8.03 / 10.58 / 14.02 / 14.94 |
| From inception | 13.64 | 17.58 / 22.02 / 35.69 / 80.35 | 119.49 / 126.78 / 145.97 / 190.68 |

| Hosts with single busbars: % of all cores, median (most) | Count | user | kernel | disk | steal | idle |
| --- | --- | --- | --- | --- | --- | --- |
| distributor | 16 | 6.2 (8) | 8.4 (16) | 0.0 (0) | 0.8 (53) | 84.6 (87) |
| master | 28 | 15.7 (17) | 32.8 (38) | 1.7 (2) | 6.0 (54) | 41.3 (52) |
| substation | 449 | 6.5 (48) | 13.1 (50) | 0.5 (2) | 1.4 (65) | 74.6 (95) |

**The median takes 1.29 times its floor, and the machines mostly waited.** The two crossings of the real network are 2.9 ms of the 3.5 above it. The master takes half as long as with 0.7.0, since it polls.

**The target of 1.5 times the probe's misses is missed:** 1.64, against 1.70 to 2.10 before, on other machines and from one run. The commands that the network delayed are 2.46% of the faults, which is the probe's share. What stands in the way is what a probe does not do:

| Cause | Share of the faults |
|---|---|
| The interlock: 137 trips lacked a far end's confirmation in time, and 30 read `interrupted` | 0.7% |
| Frames that came after the window had closed, or not at all | 0.3% |
| Authority, mostly at the 270 handovers away from a stalled holder | 0.3% |
| The testbed | 0.3% |
| The master's host | 0.1% |

Reaching 1.5 needs 0.35 point. The interlock's confirmation is a third crossing of the same network, and without it a pulse trips a healthy line.

**The last ones were on slower machines.** All 27 outages of the feed were in one area, and one distributor had over half of its time stolen. Such outages and delays held trip signals back, so 11 substations executed a breaker-failure stage for a breaker that the simulator had not yet opened.
That is the likely cause of the earlier run's flag of P6 too. Here, the one healthy stage that a master decided without its execution began in such an outage: the simulated breaker conducted for 133 ms after its trip.

Healthy zones were refused 738 times with single busbars, or 3.2 in 100 faults, and 18,567 times in the run with real failures. Those counts include the times in which neither master had the frames.
Of the faults, 16 were refused as `contradictory_evidence`, all from one phase to ground and most through over 20 ohm: 4 without the trip delay, and 12 with it.
