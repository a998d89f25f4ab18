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
