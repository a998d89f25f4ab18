# The race for authority

This design lost. Commit `d1bbad3e` has it with its model, tests and manual, and the next commit reverts it.

## Problem

On noisy hosts the [adaptive lease](adaptive-leases.md) outlasts the deadline, so 92 to 95% of the faults that the loss of the holder's host interrupts were late. The targets on `bench/hosts/noisy_hosts.py` were 50% beside an equal standby
and 65% beside a slow one, with at most 8.4% of the ordinary faults missed.

A prototype in which witnesses switch to the master that announces a decision first had 29%, 55% and 9.5%. It also had subscriptions of the faulted substations to the witnesses' grants, retroactive release, and 82% more datagrams.
I was to build the race without the first two. I took them to be incidental. The race alone came nowhere near those figures, and I did not test which of the prototype's parts it lacks.

## The design

It applies only while the requested timeout exceeds 3 ms. Bids keep the long lease's interval of 2 ms.

- **Increments.** A witness grants the long lease in parts, every 1.1 ms, without waiting for a bid, so a stall of the holder causes no lapse. Each part ends 1 ms before the deadline of the standby's next decision, but leaves a margin of 3 ms.
- **Announcements.** Each bid carries the evidence tick of its sender's latest decision. A witness switches if the standby sent it first. It compares send times, so that all witnesses agree.
- **No broadcast.** The first grant goes only to the decision's targets. Substations adopt an epoch only when its holder uses it.
- **A slow standby** announces too late, and takes over after 3.5 ms of silence plus its delay beyond 4 ms.

## Results

Fresh seeds 7101 to 7106, with 30 substations: 2,400 ordinary faults a row (standard error 0.6 point), and 54 kills a cell for the race and 18 for the baseline, a657e900. The race was measured on top of f977d84d.
The slow standby's column includes the kills that hit the slow master because it had become the holder; all 31 of the race's were late. Counts are for 20 s without failures.

| `--delay-ms` | Build | Ordinary missed | At the stages `authority` and `master` | Kills late: equal standby | Slow standby | Handovers | Million datagrams |
|---|---|---|---|---|---|---|---|
| 4.5 11.5 (default) | Baseline | 7.7% | 52 | 100% | 89% | 25 | 0.91 |
| | Race | **11.5%** | 119 | **87%** | **76%** | 37 | 1.10 |
| 3.5 10.5 | Baseline | 7.2% | 51 | 94% | 89% | 24 | 0.85 |
| | Race | 8.0% | 73 | 39% | 65% | 129 | 1.03 |

No run had a violation, and neither had `wabp campaign --seed 1 --runs 60`. The race misses all three targets on the default model. On shorter paths it meets those for kills, but costs 0.8 point, where 0.5 was allowed; on the tuning seeds it cost 0.9.
Beside it, a handover on a notice from the faulted substations to the witnesses had 6.5%, 22% and 51% on the default model and other seeds, with 9% more datagrams.

## What stands in the way

The announcement leaves the standby when the deadline starts. With a delay d between a master and a witness, that has two consequences:

1. The holder's margin can be at most 14 ms less 2d. That is 2 ms on the default model, and calculated 5 ms on the real machines. A higher spike on the way to the holder interrupts its authority.
2. The grant reaches a target after d plus a further path, which must be under 15 ms at a majority of the witnesses. The same detour serves a holder whose authority has lapsed, and often fails it too.

With a least margin of 3 ms, the default model's grants end after the standby's deadline, so it pays for short grants and seldom races. Both limits need an earlier trigger, not a better race.

## Options

These are tuning runs from seed 1, with 1,600 ordinary faults and about 36 kills a cell unless stated. Differences under 1.5 points or 20 points are within chance. The baseline missed 5.8% on the shorter paths.

| Variant | Paths | Ordinary missed | Kills late: equal; slow | Handovers |
|---|---|---|---|---|
| First version, with a least margin of 3 ms | Default | 9.4% | 72%; 86% | 106 |
| Least margin 2 ms, and a short timeout after a witness's own disturbance | Shorter | 6.5% | 42%; 75% | 273 |
| The same, with no increments that delay a slow standby (55 kills a cell) | Shorter | 6.8% | 40%; 54% | 270 |
| Also a margin of 8 ms during a lapse | Shorter | 7.4% | 38%; 56% | 246 |
| Also no race against a lapsed holder | Shorter | 7.0% | 47%; 58% | 246 |
| Least margin 3 ms, without that timeout and those two | Shorter | 6.8% | 39%; 53% | 215 |
| Least margin 2 ms, and minorities follow the winner | Shorter | 6.8% | 50%; 61% | 140 |
| | Default | 10.6% | 67%; 72% | 94 |
| The standby announces at a branch's first pickup; 3 ms more margin (55 kills a cell) | Shorter | 7.4% | 45%; 43% | 480 |
| Witnesses switch at their own voltage dip or a master's first urgent frame; margin 12 ms (800 faults, 18 kills a cell) | Default | 7.3% | 67%; 72% | 680 |
| The same at the dip alone (800 faults, where the baseline missed 6.5%) | Default | 5.8% | 53% of all 36 | 378 |

`d1bbad3e` has the last three as `bench/hosts/race_at_first_pickup.patch` and `race_at_onset.patch`. They apply to a657e900, and take their parameters from the environment.

- **The dip** comes about 9 ms before the decision, so the lease can stay long, and both masters get a chance at each fault. It was the only variant that did not add ordinary misses. But a majority of the witnesses saw only 77% of the faults among 30 substations,
  and 55% among 120. A fifth of the threshold (0.0002 pu a tick) switched 40 times a second, presumably on measurement noise.
- **Urgent frames** go on throughout a fault and its clearing, so they caused several handovers for each fault.
- **The first pickup** precedes the standby's decision by only 2.3 ms on average (calculated), and makes a handover at every fault.

## The ordinary misses

I traced 21 of the 30 faults of two runs that the race missed and the baseline did not. Nearly all coincided with a spike towards a master or a stall of a target, and I saw three patterns:

| Seen | Outcome |
|---|---|
| The holder had lapsed in a spike, and the detour was late | Not removed; see above |
| The winner's grant began just before the deadline, when the target was stalled | Not removed. An earlier start shortens the margin further |
| One or two witnesses returned to the loser on an outdated claim, then granted its next epoch for 15 ms, so that the winner depended on all the others | A witness now follows a claim of a higher epoch at once, waits 4 ms longer for a lower one, and takes a grantee's new epoch as a lost race |

I expected the last fix to remove most of the cost. It removed a third of the handovers, and no misses. My first version also hardly raced (8 times a run), because its increments went on past the announced deadline.

## Not built

| Idea | Why |
|---|---|
| Masters alternate in fixed slots, and both stage every decision | That is two active masters in all but name |
| The holder sends a peer grant at its first urgent frame | It would pass the test, whose kill comes at the decision, but covers only a failure in the last 3 ms or so before it |
| Witnesses grant the standby a long lease, which it delegates to the holder for 14 ms at a time | By calculation the loss of either host is then on time with a margin of 16 ms. It needs a new kind of proof at the substations, and there was no time to model it |

## Other costs

- Steady jitter of 1, 2 and 5 ms made 4, 21 and 35 handovers where `Handover.JitterCausesNoHandoverDuringDecisions` allows none, and one late decision at 5 ms. Two `DelaySpike` tests fail on their handovers too.
  Two `ForeignGrants` tests fail and were not traced; one expects an epoch to be adopted from grants alone.
- By reading the code, each handover writes one log entry, one `authority taken` line and one row of the sequence of events, and changes the control room's holder points. It raises no alarm.
- The quiet failure classes and the closed-loop tests were not run, because the design had already lost.

## The model check

`spec/grants.pml -DSPECULATIVE` lets each witness switch in any round without using the failure budget: 3.3 million states with two failures, restarts among them, and no violation. If all witnesses switch together and nothing fails,
no round lacks a holder. Exclusion fails if the switch does not wait for the holder's grant (`SKIP_SPECULATIVE_WAIT`). The rules for witness changes and clock error, which other models check, were unchanged.
I did not find a mutation for the rule that the standby's epoch must be fresh: without it the model still had no gap.
