# One scenario on many machines

## Design

Every host computes the same plan and placement from the scenario and the hosts file, and the coordinator compares a
hash of them. Only scenario actions cross the control connection. A run on one machine uses the same agent over a
socket pair, so there is one code path. Shards run on the sending host: a central emulator would put each datagram on
the network twice. Each host writes its own compressed record, 5 to 8 KB for a substation in a storm of 20 s.
Since the runs below, [records stream](record-streaming.md) and [hosts may fail](real-host-failures.md).

All figures below are single runs on shared VMs, with paths of 2 to 9 ms. Two runs with the same settings, on builds
ten minutes apart, gave 89.8% and 79.0% on time, so differences under ten points mean little.

## Rehearsal: 10 substations, 100 faults

| Setup | On time | Handovers in 22 s | Probe one way, p99 |
|---|---|---|---|
| Witnesses on 1 core, bids every 0.5 ms | 38 | 497 | 23.7 ms |
| Witnesses on 2 cores | 97 | 486 | 7.1 ms |
| Bids every 1 ms | 98 | 181 | 4.1 ms |
| Bids every 1.5 ms, timeout 4 ms, margin 8 ms | 99 | 44 | 4.4 ms |

A one-core witness had about 20% steal time and stalled for 25 ms at a time. That is why the `witness` role exists.

## Clock bound

The first version set `clock_error_bound` from the provable bound: the faster probe's one-way time plus the offset. On
123 hosts that was 1.5 to 2.1 ms while the estimated offsets were 0.3 to 0.4 ms, and one run was refused. The settings
now follow the estimate, and the checker keeps the provable bound.

## One area on 122 machines

Storms of 20 faults a second. No run had a violation or an unreported fault.

| Bid / timeout / margin, ms | Other change | Datagrams a second | On time | Handovers a second | Probes late |
|---|---|---|---|---|---|
| 1.5 / 3 / 7 | One frame a datagram | 277,000 | 13.3% | 2 | 10.0% |
| 1.5 / 3 / 7 | Frames held up to 3 ms | 145,000 | 81.3% | 21 | 3.3% |
| 1.5 / 3 / 7 | Up to 6 ms, as in the rows below | | 82.5% | 23 | 3.9% |
| 0.5 / 1.25 / 3 | | | 87.0% | 40 | 2.4% |
| 2 / 4 / 12 | | 124,000 | 89.8% | 16 | 2.6% |
| 2 / 12 / 25 | | 118,000 | 92.5% | 2 | 4.4% |
| 2 / 12 / 25 | Frames held up to 15 ms | 113,000 | 85.5% | 3 | 5.6% |
| 2 / 4 / 12 | Later build, as in the rows below | 143,000 | 79.0% | 19 | 5.9% |
| 2 / 4 / 12 | Urgent frames held 2 ms too | 113,000 | 86.0% | 17 | 6.1% |
| 2 / 4 / 12 | Urgent frames held 5 ms too | 107,000 | 89.5% | 20 | 5.7% |
| 2 / 4 / 12 | Masters and witnesses at nice -20, not FIFO | | 79.5% | 17 | 2.5% |
| 2 / 4 / 12 | Every host at nice -20 | | 71.8% | 20 | 2.5% |

Packing is the one large gain. Without it a master's tunnel used all of two cores at about 70,000 datagrams a second.

Three guesses about the remaining misses were wrong or small. Needless handovers are not the cause: removing nearly all
left the share about the same. Holding back urgent frames, to flatten the burst at each inception, gained up to ten
points but left the probe as late as before; it breaks the rule that a deciding frame is never held, and was not kept.
Dropping SCHED_FIFO, so that the tunnel's kernel threads are never preempted, helped the probe and not the faults. Under
this load the bare network takes 10 to 13 ms one way at p99, and a path of 9 ms leaves 6.

## 1,432 processes on 1,000 machines

All hosts joined at the first attempt, and every area was protected 0.4 to 1.7 s after the start of the daemons. Three
runs of 20 s, with four holders killed at 15 s:

| Faults a second in each area | Timeout / margin, ms | Result |
|---|---|---|
| 20 | 4 / 7 | 87.2% of 6,400 on time, no violation, 2.5% of the probes late |
| 5 | 4 / 7 | 85.1% of 1,600 on time, no violation, 1.9% of the probes late |
| 20 | 12 / 25 | Invalid: the grid simulator fell 8.9 s behind |

In the third run the median clearing time rose from 75 to 390 ms within two seconds although the commands were on time,
and clock probes to the coordinator took up to 400 ms, while probes between other hosts stayed fast. So trips queued at
the coordinator, breakers stayed closed, and breaker-failure stages added more trips. The checker lists 11,634
violations for it: 5,723 unreported faults, and trips at times and places that the lagging grid does not explain. They
were not examined one by one. The probable cause is the grid simulator, pinned under SCHED_FIFO and near a full core,
starving that core's tunnel threads. Between machines it now uses the default scheduler, and a run ends as soon as the
simulator is 200 ms behind. Neither change has been tried on 1,000 machines.

## Which stage makes a fault late

The guesses above were made without knowing where the time went. The record has no real arrival times, so
`bench/hosts/command_trace.patch` logs each command and staged decision as it leaves the emulator, reaches the
substation's kernel, is read and is executed. It wrote from the decision thread, so it stayed a patch, last in ca42e91.
[Miss stages](miss-stages.md) in the report have replaced it.

All runs on 122 machines follow, in their order, at commits from a2d04de to f479116. The storms share one seed and have
400 faults; the other runs have 800. Settings are bid / timeout / margin = 2 / 4 / 7 ms unless stated. None had a
violation or an unreported fault. The last three columns count decisions that a substation did not execute.

| Run | On time | Handovers | Probes late | No authority | Network | Other |
|---|---|---|---|---|---|---|
| Storm, 0.5 / 1.25 / 3, no trace | 313 | 97 | 3.8% | | | |
| Failures, no trace; 3 of 24 through a kill | 521 | 106 | 2.3% | | | |
| Storm, 0.5 / 1.25 / 3 | 278 | 124 | 2.9% | 96 | 22 | 4 |
| Storm | 347 | 62 | 1.6% | 44 | 8 | 0 |
| Storm, 2 / 12 / 25 | 367 | 15 | 2.5% | 26 | 6 | 1 |
| Failures; 11 of 24 | 655 | 94 | 0.8% | 106 | 11 | 16 |
| Storm, fixed cores | 385 | 41 | 0.7% | 13 | 2 | 0 |
| Storm, not pinned | 320 | 48 | 2.8% | 57 | 7 | 4 |
| Storm, default scheduler on hosts of several cores | 349 | 40 | 0.3% | 34 | 6 | 11 |
| Storm | 329 | 58 | 1.5% | 60 | 9 | 1 |
| Storm, fixed cores | 338 | 50 | 1.5% | 51 | 9 | 2 |
| Storm, not pinned | 349 | 48 | 2.2% | 45 | 5 | 1 |
| Storm, fixed cores | 360 | 49 | 1.3% | 32 | 7 | 1 |
| The same, longer bidding | 346 | 32 | 0.5% | 41 | 7 | 5 |
| Storm, fixed cores | 346 | 50 | 2.8% | 49 | 5 | 0 |
| The same, longer bidding | 323 | 90 | 2.9% | 62 | 13 | 2 |
| Storm, fixed cores | 361 | 48 | 2.4% | 31 | 5 | 0 |
| The same, longer bidding | 335 | 75 | 2.3% | 58 | 4 | 2 |
| Storm; worst clock error bound 32 ms | 353 | 18 | 13.8% | 38 | 3 | 3 |
| Storm; worst clock error bound 69 ms | 368 | 1 | 11.8% | 24 | 3 | 1 |
| Storm of 800 faults with two real partitions | 706 | 70 | 1.6% | 67 | 17 | 2 |
| Failures; 10 of 24 | 681 | 101 | 0.5% | 69 | 17 | 24 |

Four misses in five are for lack of authority. In the fourth run, the stages of the first copy to arrive took, at
p50 / p99: master 0.18 / 0.77 ms, emulator 0.04 / 0.13, network 2.1 / 10.3, receiving host 0.02 / 0.13. So the suspicion
that the testbed overloads the one-core hosts was wrong; the one that was sampled was 83% idle.

**Wrong guess: both masters stop bidding.** Their evidence came 20 to 70 ms after the window's start in many misses, and
a master that hears no majority for 25 ms sends probes. `bench/hosts/longer_bidding.patch` bids for 75 ms more. It was
worse in three of three alternated pairs, and was not kept. A trace of the masters' states showed why it could not help:
of 119 misses without an immediate command, a master was bidding in 117, and in 76 a witness was granting it. The
witnesses' answers took a median of 13 ms to arrive at those times. So the holder's grants end before it receives them,
and releasing its staged decision takes two more hops, through a witness, for which this network leaves no time. The
remedies are [below](#longer-grants-a-smaller-burst-and-the-scheduler).

**Core placement: no clear gain.** A master's tunnel used over two cores, and the master can be pinned under SCHED_FIFO
to a core that takes the tunnel's interrupts. *Fixed cores* put it and its emulator on two that take none. The first
run's 96% was luck: five runs gave 338 to 385, against 329 to 368 in four with random cores. Not kept.

## 1,432 processes on 593 machines

One run: 5,749 of 6,400 on time, 1.8% of the probes late, and the grid simulator at most 26 ms late. The checker found
39 violations, all between 1.5 and 2.7 s. Joining each logged execution with the simulator's breaker operations explained
them. Of 11,984 trips, 63 took over 60 ms to reach the simulator, all in areas 0 to 3, whose distributors shared one host.
Each of the 34 violations of P6 is a breaker-failure stage that starts 120 ms after a trip of that substation with a delay
of 54 to 325 ms. The 5 of P1 are logged executions with delays of 364 to 424 ms. Why that host queued is unknown.

The launcher now measures this delay; see [testbed-errors.md](testbed-errors.md).

## Longer grants, a smaller burst and the scheduler

Four builds from 4791c53 were run in turn, each adding one change: *old* lacks both [longer grants](delay-spikes.md) and
repeated first frames, *grants* has them, *burst* adds the [narrower urgency rule](frame-packing.md), and *socket* a second
socket. Each cell is one storm of 400 faults with settings 2 / 4 / 7: faults on time, and in brackets the share of late
probes. Each column is one seed. The last three ran on a second set of machines, and one substation's record was not
collected, so the checker calls them invalid. No run in this section had a violation.

| Build | Masters under SCHED_FIFO | | Default scheduler on the masters' hosts | | |
|---|---|---|---|---|---|
| Old | 362 (0.7) | 369 (1.2) | 355 (0.6) | 371 (0.5) | 324 (0.8) |
| Grants | 391 (1.3) | 372 (0.6) | 360 (0.7) | 381 (0.4) | 320 (1.2) |
| Burst | 379 (1.1) | 373 (1.1) | 383 (0.6) | 389 (0.5) | 377 (0.7) |
| Socket | 388 (2.3) | 388 (1.6) | 392 (0.3) | 388 (0.4) | 389 (0.3) |
| Burst, under SCHED_FIFO | | | 377 (1.7) | 357 (4.6) | 343 (4.8) |

Over the five seeds, misses for lack of authority fell from 163 to 59 with longer grants, but on the slower second set the
master's backlog took their place. The smaller burst then cut those from 61 to 16. Under SCHED_FIFO it gained nothing, and
did not improve the probe, which I had expected it to.

**The scheduler.** A FIFO master uses 60% of a core, and the tunnel's threads were often seen on the same one. Leaving FIFO had
earlier "helped the probe and not the faults", presumably because lapses hid the gain. It now won three of three pairs, and
took 2 to 7 ms off the mean latency from inception, so the launcher now does it; the measured runs dropped the
real-time privilege instead. Doing the same on the witnesses' hosts (387) or
on all hosts (371) was no better than the 389 and 377 of those seeds; on the masters' alone that later build gave 385.

Single runs on the first seed and set of machines:

| Variant | Settings | On time | Probes late |
|---|---|---|---|
| Burst | 0.5 / 1.25 / 3 | 368 | 1.7% |
| Burst | 1 / 2.5 / 5 | 389 | 0.8% |
| Burst | 2 / 20 / 25 | 390 | 1.3% |
| Burst, kept off the two cores with the tunnel's interrupts (two runs) | 2 / 4 / 7 | 363, 358 | 3.8%, 3.1% |
| The same, and lapses without a decision also raise the smallest margin (not kept) | 2 / 4 / 7 | 363 | 3.8% |
| The same | 1 / 2.5 / 5 | 360 | 3.1% |
| The same with the default scheduler | 2 / 4 / 7 | 391 | 0.6% |
| The same with the default scheduler | 2 / 20 / 25 | 397 | 0.2% |

**Kills.** The failure scenario, with 800 faults and 24 kills; the first two rows have another seed and SCHED_FIFO:

| Build | Settings | On time | Through a kill |
|---|---|---|---|
| Old | 2 / 4 / 7 | 676 | 10 |
| Lapses without a decision count, and a failure clears nothing | 1 / 2.5 / 5 | 687 | 3 |
| Old | 2 / 4 / 7 | 691 | 10 |
| 656bbc3 | 2 / 4 / 7 | 749 | 10 |
| 656bbc3 | 1 / 2.5 / 5 | 739 | 7 |
| 656bbc3 | 0.5 / 1.25 / 3 | 725 | 6 |

The second row is the price of long grants, and is why a holder's failure now clears the second tier. Shorter timers
did not help, so nothing tried here improves a handover on this network.

## 1,432 processes on 521 machines

To afford more machines I gave the coordinator four cores instead of eight. That was probably the mistake: the grid simulator fell
303 ms behind after 8 s, which ends a run, and there was no budget for another. Until then 94.6% were on time, and only 6 of
128 missed decisions lacked authority, against 261 of 589 on 593 machines. Nearly all of the 26 that a substation received
by their deadline came after their window had closed.

A rehearsal with 20 substations, witnesses included, on one four-core host had 5 to 25 of 100 faults on time with any build, and
lost up to 24% of the probes.

## A lost control connection

The first attempt at an hour of storms, on five machines, ended after 5.5 minutes: the coordinator's kernel aborted one
idle control connection on a timeout, on a host whose tunnel dropped 1.4% of its outgoing packets. Keepalive probes began
after 30 s and followed at the kernel's default of 75 s, so only two fitted into the timeout of 120 s. They now follow
every 2 s.

## An hour of storms

Two runs replaced that attempt, both with the limit on a grid simulator stall raised from 0.2 to 60 s. The one on a
single machine gave [the documented figures](#memory-over-an-hour), and 332 MB of log for
each master. The other had 72,000 faults in 48 minutes on four machines, with both masters on one of them: the larger
master went from 34.3 to 34.4 MB, and the largest substation from 7.42 to 7.49 MB.

Neither was judged. The second left a record of 2.4 GB, almost all from the masters' host, which is unexplained. Writing
it took 3 minutes, and `wabp check` had used 7.5 minutes and 4 GB without finishing when the machines were released.

## The figures that release 0.6.0 documented

The machines were AMD EPYC VMs on shared hosts, joined by a tunnel that runs on their own cores (MTU 1,500, 2 to 3 ms
round trip when idle). Their speeds differ by up to a factor of two, and vary between runs. With one area, masters had
8 cores, the coordinator 4, witnesses 3, and other substations 1. With 16 areas, masters had 6, two witnesses or two
distributors shared 2, and three substations shared 1. Each column is one run with a trace of the commands, of
commit 656bbc3, or 78b2b23 for 16 areas. This entry lists every run, including worse ones.

| | Storm | Long grants | Failures | 16 areas (invalid) |
|---|---|---|---|---|
| Machines | 122 and a coordinator | The same | The same | 521 |
| Masters and substations | 122 | 122 | 122 | 1,432 |
| Violations | 0 | 0 | 0 | 0 |
| Faults on time (target 99.9%) | 786 of 800, 98.3% | 794 of 800, 99.3% | 749 of 800, 93.6% | 2,406 of 2,644, 91.0% |
| Late, refused, unreported | 14, 0, 0 | 6, 0, 0 | 48, 3, 0 | 128, 94, 0 |
| The last fault before each holder kill, on time (target 99%) | | | 10 of 24 | Not reached |
| Latency above the path delay, mean | 2.6 ms | 1.9 ms | 2.9 ms | 2.5 ms |
| Handovers | 17 in 40 s | 2 in 40 s | 47 in 41 s | 37 in 8 s |
| Peak frames a second at one master | 120,141 | 120,130 | 120,770 | 123,508 |
| Probe, one way, p50 / p99 / p99.9 at the median master | 1.5 / 6.2 / 12.3 ms | 1.1 / 5.2 / 9.2 ms | 1.3 / 6.2 / 14.1 ms | 1.0 / 6.8 / 20.0 ms |
| Probes late | 0.39% | 0.15% | 0.35% | 0.75% |
| Clock offset, median host / worst | 0.32 / 1.15 ms | 0.21 / 0.63 ms | 0.26 / 1.06 ms | 0.12 / 0.39 ms |
| Clock error bound, median host / worst | 1.06 / 1.75 ms | 0.79 / 1.45 ms | 0.93 / 1.74 ms | 0.95 / 1.70 ms |
| Steal time of all cores, median host / worst | 0.3 / 21 s | 0.3 / 20 s | 0.5 / 13 s | 0.2 / 19 s |

*Failures* is `scenarios/many_machines_failures.toml`, with power losses, a slower standby and emulated partitions.
*16 areas* is `many_machines_all_areas.toml`. *Storm* is `storm.toml` extended to 800 faults in 40 s, with seed 76 and
their `[authority]` table. *Long grants* is the same with `failure_timeout_ms = 20` and `grant_margin_ms = 25`, which
gives up a timely handover.

**Both targets are missed on this network**, on which a bare datagram misses the deadline more often than the target
allows, and a line needs two commands. A handover takes two further hops, for which the deadline leaves too little time.

**The run of 16 areas is invalid.** After 8 of its 20 s, the grid simulator fell 303 ms behind on a coordinator with four
cores, which ended it and left 16 faults undetectable. Three trips were also delayed by the testbed. Of the faults in the first
8 s, 2,392 of 2,529 (94.6%) were on time:

| Area | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | 13 | 14 | 15 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Faults | 165 | 164 | 158 | 151 | 167 | 151 | 148 | 171 | 164 | 154 | 156 | 160 | 150 | 161 | 143 | 166 |
| On time | 154 | 161 | 153 | 140 | 165 | 140 | 145 | 156 | 147 | 145 | 139 | 144 | 146 | 159 | 139 | 159 |

### Causes of the misses

Those runs' traces gave these causes of the decisions that a substation did not execute. Reports now have each fault's
[`miss_stage`](../docs/internals/reports.md#miss-stages).

| Stage | Storm | Long grants | Failures | 16 areas |
|---|---|---|---|---|
| No authority: staged in time but not released, or commanded after a wait for grants | 1 | 1 | 23 | 6 |
| Network, from the master to the substation | 7 | 3 | 8 | 80 |
| Master's backlog or stall | 6 | 2 | 16 | 15 |
| Substation: received in time, not executed | 0 | 0 | 0 | 26 |
| Sending emulator | 0 | 0 | 1 | 0 |
| Receiving host's scheduling | 0 | 0 | 0 | 1 |

Grants queue with a fault's frames on the way into the holder's machine, and witnesses
[lengthen them](../docs/internals/authority.md#adaptive-leases) after the first few lapses. The probe's late count covers only the opposite
direction.

## Figures at 4ae4ff9c

From `docs/multiple-machines.md` of that commit.

### Measured results

The machines were AMD EPYC VMs on shared hosts, joined by a tunnel that runs on their own cores (MTU 1,500, 2 ms round trip when idle). Their speeds differ by up to a factor of two, vary between runs,
and some had half of their time stolen. Settings are the defaults. `bench/hosts/time_breakdown.py` prints these figures from `report.json`, and [the journal](where-the-time-goes.md) has every run.

`many_machines_storm.toml` on 32 machines, three runs alternating with 0.6.0. Masters had 8 cores, the coordinator 4, and the others 2. No run had a violation.

| | `added` | 0.6.0, `added` | `total`, one run |
|---|---|---|---|
| Faults missed | 7.0 / 14.3 / 5.5% | 17.3 / 13.5 / 11.8% | 1.8% |
| Probe pairs late | 1.7 / 5.6 / 3.7% | | 0.7% |
| The same on the faulted lines | 2.6 / 9.1 / 3.9% | | 0.7% |
| Handovers | 1 / 8 / 6 | 144 / 134 / 190 | 0 |

The faults on time took a median of 9.0 ms from the last required frame, and 18.9 ms from inception. In two runs each of `many_machines_failures.toml` and `many_machines_pauses.toml`,
37% of the faults that a kill interrupted were missed, and 48% of those that a pause did (0.6.0: 33%). One of those runs violated P4 with a gap of 108 ms in the history.

`many_machines_all_areas.toml` has run once, on 199 machines with too few cores, and before masters could skip ticks. It missed 46% of 23,040 faults beside 23% of the probe pairs, and violated P4 103 times.

### Memory over an hour

`wabp run` on one 8-core VM, at commit e81637b: `storm.toml` extended to 72,000 faults in 3,600 s. Every daemon's
resident set was sampled every 10 s.

| Largest resident set | Target | 1 min | 30 min | 60 min | Largest growth of one process in the second half |
|---|---|---|---|---|---|
| Master | 64 MB | 33.9 MB | 34.6 MB | 34.6 MB | 0.07 MB |
| Substation | 8 MB | 7.50 MB | 7.51 MB | 7.52 MB | 0.03 MB |

The run shows memory only. The machine was saturated, the launcher's limit on a stall of the grid simulator was raised
to 60 s, and the record was not checked.
