# Leases that adapt

## Problem

On 32 shared virtual machines, 0.6.0 changed its holder about 160 times in 20 s and had 80% of a storm's faults on time. With `failure_timeout_ms = 20` and `grant_margin_ms = 25` it changed it 9 times and had 86%,
but every host loss was then late, and so was every stall, because the watchdog waited for the same margin. A jitter margin and [two tiers of lapse extensions](delay-spikes.md) adapted already, but all of them ignored stalls.

## A noisy model

`bench/hosts/noisy_hosts.py` writes the noise as ordinary events, so 0.6.0 runs the same files. A run has 30 substations and 400 faults in 20 s, on paths of 4.5 to 11.5 ms with 1 ms of jitter. Each node stalls 22 times a second
for an exponential 4.5 ms, and half of a master's stalls spare its watchdog. The paths into each master have 20 spikes a second of an exponential 4 ms. By calculation, a bare probe is late in 5% of the cases; 3 to 6% were measured.

| 0.6.0 | Defaults: missed; handovers a run | 20 / 25 ms |
|---|---|---|
| 32 machines | 15 to 21%; 134 to 229 | 10 to 17%; 1 to 10 |
| First model: 12 stalls of 7 ms, few spikes, paths of 3 to 10 ms | 5%; 167 | 7%; 18 |
| **This model** (seeds 1 and 2) | 9%; 195 | 6%; 8 |

The first model had the right count of handovers and the wrong sign: its short leases won, because a successor was usually in time. Longer paths and spikes gave the real order. The model still misses half as many faults as the machines.

## The estimator

A tail is the largest value that four episodes within a second reach. A mean misses stalls, and a maximum would make one failure slow every handover for minutes.

| Choice | Why |
|---|---|
| In the master, which sends its request in the bid | It sees the majority, and status needs the value there. One bad witness changes nothing |
| The rise of the round trip, which the grant's `request_age` makes measurable | The time between answers would count loss and cuts as noise. By calculation, 9% loss would then have made host losses late |
| A quiet holder's own stalls do not count | A paused holder is what short leases are for, and the tests pause it ten times a second. On noisy hosts the standby learns instead, takes over at the next stall, and keeps authority |
| The grant ends 38 ms after the bid was sent, not after it arrived | Otherwise it would outlast the 40 ms of the watchdog's grant, and leave a gap after a crash |
| The watchdog waits 3 ms in the first 1 ms of a decision, and otherwise for the stalls' own timeout | At 3 ms throughout, noise would revoke once a second for each master (calculated), and use up the rate limit that a real stall needs |

| Timeout | Handovers on the model, seeds 1 to 3 | Result |
|---|---|---|
| Before | 578 | |
| 2 (tail - 1 ms) | 86 | Steady jitter of 1 ms caused 9 handovers in 50 decisions |
| The larger of that and 1.25 tail | | Still 3 |
| 2 tail | 85 | None |
| **The larger of 2 tail and 3 tail - 2 ms** | 67 | Kept |

Episodes of 25 ms counted a spike twice, because its late answers overlap the timely ones for as long as it is high. They last 50 ms.

A holder's failure no longer resets the lease. That rule made the second host loss timely, and the next spikes lapse again.

## Results

The noisy model on the fresh seeds 4301 to 4303, 1,200 faults. *Before* is the commit before this change, and has every other change since 0.6.0.

| | 0.6.0 | 927992c | Before | Adaptive |
|---|---|---|---|---|
| Handovers | 530 | 553 | 601 | 79 |
| Those after the first second, in which the estimator learns | 488 | 510 | 561 | 40 |
| Missed | 132 | 133 | 191 | 167 |
| With the stage `authority` | | 47 | 63 | 24 |
| Of those, without a stall of the holder | | 32 | 44 | 4 |
| Missed of 37 faults that a pause of 5 to 500 ms interrupted | 18 | | | 12 |
| Missed of 37 that a process kill interrupted; of the 1,163 others | 17; 185 | | | 19; 239 |

- The aim of a tenth of the handovers is met only after the first second. The aim of 0.3% missed for lack of authority is missed: 2.0%, or 0.33% without the holder's own stalls. A long lease waits those out by design.
- The aim for kills, at most twice the others' share plus 2 points, is missed: 51% against 43%. Half of them have a standby 10.5 to 17.5 ms away. Nine have the stage `authority` and were not traced.
- The rise from 133 to 191 misses precedes this change and was not traced. Most of it has the stage `substation`.

Host failures on quiet paths, 600 faults a class, in areas of 10 to 20 substations from seed 42000000. The cells are late faults, and the p99 latency in ms. This build had the timeout 2 tail.

| | Crash | Pause | Isolation | The same with a slow standby |
|---|---|---|---|---|
| 0.6.0 | 0; 14.11 | 0; 14.11 | 0; 14.11 | 14, 20, 20 |
| 927992c | 0; 14.11 | 1; 14.11 | 0; 14.11 | 16, 19, 24 |
| Before | | | | 17 |
| Adaptive | 0; 13.96 | 0; 14.11 | 0; 14.01 | 17, 23, 25 |

The slow standby's 65 against 54 is about one standard deviation. Its crash class has 882 handovers instead of 700: the restarted master more often takes over as its quarantine ends, without a gap. That was not traced.

Real processes, 10 substations and 100 faults under `tools/inject_stalls.py --stall-ms 6 --interval-ms 80`, twice on a loaded machine: 1 and 1 handovers against 30 and 35 with 0.6.0, and 97 and 97 faults on time against 99 and 100.
No run has shown what lease a quiet real host gets, and none used several machines.

The launcher still lowers the bid rate on a machine with few cores. There the bids themselves are the load, which a longer lease does not remove: on two busy cores, 24 of 40 faults were on time at the default rate and 37 with the preset (one run each).
It also saves CPU in idle areas and on the elastic clock, where no stall shows, so it stayed when the bid interval began to adapt.
Measured again at 7422df3c, with 24 substations and 40 faults on two cores of a loaded machine, in six alternating pairs: 34, 36, 21, 33, 22 and 34 faults were on time with the preset, and 23, 22, 21, 31, 23 and 31 without.
In all there were 2 refusals against 28, and 23 handovers against 47.

## A bid interval that adapts

On 32 busy machines, a holder sent 10,000 bids a second under a lease of over 20 ms, and they were most of the load of each witness and of an idle master ([measurements](where-the-time-goes.md)).
I had rejected a longer interval, because the watchdog's lease of two intervals delays the handover after a crash. That was wrong where it matters: the watchdog's grant needs a path delay to reach a breaker anyway, so a lease of 4 ms delays
only targets that are nearer than that, and those have 11 ms to spare.

The interval is now a sixth of the requested timeout, between the setting and the idle interval of 2 ms. Every test for a paused master already allowed for that interval; a longer one would have needed them all changed, for another 5% of a storm's datagrams.

| Noisy model, seeds 5301 to 5303, 1,200 faults | Fixed | Adaptive |
|---|---|---|
| Bids a second from the holder | 10,000 | 2,500 |
| Missed; of those at the stage `authority`; handovers | 137; 19; 64 | 141; 23; 62 |
| With 37 process kills: interrupted faults missed; the others | 15; 202 | 14; 181 |

The model charges nothing for a datagram, so it shows only that the change costs little. In `spec/grants.pml` a bid that is not sent is a lost one, and `spec/peer_grant.pml` lets a master extend its watchdog's lease to a decision's deadline at any time, so both
already cover the change, and both were run again.

The misses at the stage `substation` are now traced. Of 41 in one run, 29 were commands that reached a stalled substation, and 12 were withheld by the interlock.

## Fewer and smaller grants

A witness skips a bid whose answer would add under a quarter of the margin. A fixed "every second bid" would lapse where the margin has shrunk to 1.25 ms for a successor. The skipped bid does not extend the grant either,
so a successor starts up to 0.5 ms sooner, and the holder survives a stall that is up to 0.5 ms shorter. That sooner start shortened the first grant to the targets, which failed a test by 0.05 ms; I first took it for bad luck with loss. That grant is now one bid interval longer.
Longer grants with rarer answers would slow every handover, and were not built.

An idle holder of 120 substations receives 14,360 datagrams a second instead of 19,230, and 36.3 Mbit/s instead of 44.9. The standby, whose answers are all sent, shows the encoding alone: 34.8 instead of 36.1.

Varints and differences shrink an answer to the holder from 98 bytes to under 50. The aim of 24 needs state between messages, for the witness set, the epoch and the peer's figures. The recorder and the audit decode each datagram alone, and
that would save only about 1 Mbit/s more (calculated).

## A spike that counted twice

With host pauses beside a slow standby, 23 of 914 eligible faults were late, and none with 0.6.0. In 5 of 20 runs, two route changes within a second had raised the lease to 15 ms. Jitter opens episodes at arbitrary times, and a spike that straddled the end of one filled two.
An episode now ends 50 ms after its largest sample.

| 20 runs from seed 61000000, and the noisy model with 12 substations and seeds 100 to 107 | Eligible faults late: pause; isolation | Noisy model: missed; handovers |
|---|---|---|
| 0.6.0 | 0; 0 | 202; 1,259 |
| Before | 23; 7 | 154; 153 |
| **From the largest sample** | 0; 0 | 157; 212 |
| The same with three episodes instead of four | 14; 0 | 182; 168 |

The double counts had also lengthened the leases under real noise, so the fix costs handovers there, but no faults.

Every class afterwards, with `WABP_FAILURE_SCOPE=host` and `--substations 10 24 --one-core-percent 0 --runs 20 --seed 61000000`: 1,000 faults each, and about 2,000 in `storm`. The cells are missed faults, and the p99 latency in ms.
Every eligible fault was on time in both versions.

| Class | 0.6.0 | Now |
|---|---|---|
| `storm` | 0; 9.12 | 0; 9.20 |
| `holder_crash` | 0; 14.09 | 0; 14.01 |
| `holder_pause` | 0; 14.10 | 0; 14.08 |
| `holder_isolation` | 0; 14.11 | 0; 13.98 |
| `holder_crash_slow_standby` | 32; miss | 34; miss |
| `holder_pause_slow_standby` | 40; miss | 41; miss |
| `holder_isolation_slow_standby` | 47; miss | 44; miss |
| `standby_crash` | 0; 9.17 | 0; 9.17 |
| `masters_cut` | 0; 9.15 | 0; 9.12 |
| `end_cut` | 0; 13.31 | 0; 13.22 |

## The model check

`spec/grants.pml -DMAX_GRANT_LENGTH=4` lets the length change in each round: 6.2 million states with three failures, and no violation. Exclusion fails if a shorter lease may shorten a grant (`SKIP_MONOTONIC_END`),
or if a restarted witness waits only for the short lease (`SKIP_LONGEST_QUARANTINE`). A skipped answer is a lost one there.
