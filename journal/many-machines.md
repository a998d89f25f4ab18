# One scenario on many machines

## Design

Every host computes the same plan and placement from the scenario and the hosts file, and the coordinator compares a
hash of them. Only scenario actions cross the control connection. A run on one machine uses the same agent over a
socket pair, so there is one code path. Shards run on the sending host: a central emulator would put each datagram on
the network twice. Each host writes its own compressed record, 5 to 8 KB for a substation in a storm of 20 s.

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
substation's kernel, is read and is executed. It writes from the decision thread, so it stays a patch.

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
and releasing its staged decision takes two more hops, through a witness, for which this network leaves no time. Not
tried: witnesses that send grants to the substations throughout a fault, and a smaller burst of frames at inception.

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

## A lost control connection

The first attempt at an hour of storms, on five machines, ended after 5.5 minutes: the coordinator's kernel aborted one
idle control connection on a timeout, on a host whose tunnel dropped 1.4% of its outgoing packets. Keepalive probes began
after 30 s and followed at the kernel's default of 75 s, so only two fitted into the timeout of 120 s. They now follow
every 2 s.

## An hour of storms

Two runs replaced that attempt, both with the limit on a grid simulator stall raised from 0.2 to 60 s. The one on a
single machine gave [the documented figures](../docs/multiple-machines.md#memory-over-an-hour), and 332 MB of log for
each master. The other had 72,000 faults in 48 minutes on four machines, with both masters on one of them: the larger
master went from 34.3 to 34.4 MB, and the largest substation from 7.42 to 7.49 MB.

Neither was judged. The second left a record of 2.4 GB, almost all from the masters' host, which is unexplained. Writing
it took 3 minutes, and `wabp check` had used 7.5 minutes and 4 GB without finishing when the machines were released.
