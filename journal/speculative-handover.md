# Short leases, lazy adoption and a handover at each fault

The [adaptive lease](adaptive-leases.md) stays. It gained lazy adoption, a memory of 9 s and a jump to its longest length. Two designs that made host losses timely lost on
[real machines](leases-on-real-machines.md), as did [the race](race-for-authority.md). Each is a commit that the next one reverts, rebased since it was measured: the lease of 3 ms is `01ced072`, and the speculative handover `14bb248a`.

## Problem

On noisy hosts the lease outlasts the deadline, so 92 to 95% of the faults that the loss of the holder's host interrupted were late, and stayed so for 3 minutes after the noise. The targets on `bench/hosts/noisy_hosts.py` were 50% beside an equal standby,
65% beside a slow one, at most 8.4% of the ordinary faults, and recovery within 10 s. A new default also had to halve those late faults on real machines, for at most 0.5 point in ordinary storms.

## The limit

A holder that dies at its decision keeps authority for a round trip to the witnesses plus the lease's margin, and its successor's deadline leaves about 14 ms for both. A notice of the failure needs two hops to reach a breaker.
So a handover that waits for the failure needs a margin of 3 ms, and even with perfect detection is late for 39% of the model's kills.

A handover that starts before the failure gains one hop, and allows a margin of about 9 ms. No exclusive design allows more unless it starts before the fault.
The real machines' delays exceeded that margin at 9 to 14% of the decisions. **That is what stands in the way of the targets for host losses, which are missed.**

Authority for each fault instead of each instant would escape this: a holder that decides knows the onset, so it could stop 20 ms after it without any message. That changes P5, and was not built. Neither were fixed alternating slots, which need an epoch for each slot.

## Results in simulation

Thirty substations, 2,000 ordinary faults (standard error 0.6 point) and about 45 kills a cell. The slow column includes kills of a slow master that had become the holder. Counts are for 20 s without failures.
Seeds 1 to 5 were also used for tuning.

| Design | Seeds | Ordinary missed | Host kills late: equal standby | Slow standby | Handovers | Million datagrams |
|---|---|---|---|---|---|---|
| Baseline, a657e900 | 1 to 5 | 7.3% | 96% | 96% | 23 | 0.91 |
| Lazy adoption alone | 1 to 5 | 7.3% | 96% | 98% | 24 | 0.91 |
| With a memory of 9 s | 1 to 5 | 7.3% | | | 26 | 0.91 |
| Lazy adoption and a lease of 3 ms | 1 to 5 | 7.9% | 36% | 56% | 360 | 1.71 |
| Speculative handover | 11 to 15 | 6.5% | 22% | 51% | 378 | 0.99 |
| 0.7.0 | 21 to 25 | 8.6% | 16 of 19 | 16 of 18 | 23 | 0.89 |
| **Kept**, with the other changes since 0.7.0 | 21 to 25 | 8.1% | 18 of 19 | 18 of 18 | 17 | 0.89 |

With process pauses (seeds 21 to 23), the kept design missed 5 of 55 interrupted faults and 110 of 1,145 others, and 0.7.0 7 of 54 and 102 of 1,146.
On quiet paths, the six classes of a holder's host failure missed 23 of 1,500 faults against 25 with 0.7.0, none of them eligible (`--substations 10 16 --runs 5 --seed 77000000`).

## Lazy adoption (kept)

Grants alone no longer raise a substation's epoch, so a command that was issued under authority stays valid in flight. I expected a gain under any lease. Under the adaptive one there is none to measure (145 misses against 146), because it hands over about once a second;
under 3 ms it was worth about 2 points in a prototype. It stays because it replaces three rules, for planned handovers, peer grants and the rest, with one.

My first version also delayed a substation's *first* epoch. That changed the outcome of three simulation tests, two of them after a backward clock step, which discards the epoch. I did not trace why; grants now set the first epoch, as before.

`spec/adoption.pml` has 62,552 states and no violation. It catches a missing adoption at a command or a release, an unchecked waiting command, a release outside the grants, and eager adoption.

## The estimator (kept)

- **The tail is the largest of the last 4 to 8 s**, instead of halving each minute. A half-life of 2 s would recover as soon, but shortens the lease between bursts that are a few seconds apart.
  On real processes, five stalls of 150 ms gave a lease of 30 ms, and a host loss 10 s later was on time (2 of 2; late with 0.7.0).
- **After a burst, a lease that is too long for a host loss becomes the longest.** On 32 machines the baseline lacked authority for 25 of 4,080 faults, and 0.7.0 for 2. In most of the 23 that I listed, both masters staged their decisions, in a few bursts of delay.
  My explanation is that the baseline no longer counts spikes of over 25 ms, one of which [pinned 0.7.0's lease](bugs/one-spike-lengthened-the-lease.md) at its maximum. A shorter memory would have added to that, and a lease of 15 ms serves a host loss in mid-decision no better than one of 30.
  With all three changes, none of 4,080 faults lacked authority on those machines, against 5 with 0.7.0 on the same seeds. All 40 faults that a host kill interrupted were late.
  That build jumped at any tail over 2 ms, which was [wrong for plain jitter](bugs/longest-lease-after-plain-jitter.md). The jump now also needs one delay of twice the tail, and that condition has not run on many machines.
- **Episodes under 2.5 ms are shorter.** `Handover.JitterCausesNoHandoverDuringDecisions` failed once lazy adoption had shifted its random numbers, and then failed with 8 of 12 seeds: four episodes of 50 ms took longer than its 200 ms to learn 1 ms of jitter. It now passes with all 12.

## The lease of 3 ms (lost)

On 32 moderately noisy machines, 10 of 40 interrupted faults were late against 25 with 0.7.0. But 14 of 800 ordinary faults lacked authority against none, with 930 handovers in 40 s and 63% more datagrams.

## The speculative handover (lost)

Once the tail exceeds 2 ms, a substation that sees a strong fault's onset notifies the witnesses and names the zone's breakers' substations. That notice arrives when the frames reach the masters. Each witness then grants the standby from the end of the holder's grant,
which lasts 14 ms from a bid's arrival, and sends that grant to those substations only. The holder commands, and 10 ms later the standby's staged decision is released. Nothing detects a failure, so bids keep the idle interval of 2 ms.
A slower standby takes over only after 3.25 ms of silence. `spec/grants.pml -DSPECULATION` passed with variable lengths and one further failure (1.9 million states), and caught a switch that ignores the old grant; three failures did not finish in 170 s.

| Step, on seeds 1 to 5 | Ordinary missed of 2,000 | Handovers |
|---|---|---|
| Every urgent substation notifies, and gets the grant itself | 177 | 634 |
| The grant goes to all substations, because a weak end notifies 7 ms late | 152 | 631 |
| Instead, the notice names the targets, and an unclaimed term may be ended too | 142 | 623 |
| **Only strong onsets notify** | 127 | 430 |
| With the memory of 9 s; the same without the watchdog's revocations on stalls | 132; 129 | 409; 408 |
| Grants of 21 ms, cut short when the witness's own voltage changes | 144 | 389 |

Grants of 12 ms, or a shorter timeout beside the slow standby, changed the kills by less than chance. Process pauses cost 12 of 90 interrupted faults against 21, and process kills 22 of 91 against 31.

**On 32 very noisy machines**, 47 of 120 interrupted faults were late, against 110 with 0.7.0. But 169 of 4,080 ordinary faults missed at the stage `authority`, against 2. I first took that for a change of attribution, and it is not:

| Storm of 1,360 faults | No master held authority at its decision | Missed of those | Missed of the others |
|---|---|---|---|
| Speculative, seed 1201 | 125 | 34% | 18.4% |
| Speculative, seed 1202 | 195 | 40% | 12.4% |
| 0.7.0, seed 1202 | 1 | | 11.7% |

I had expected the second master to repay the lapses, as it does in the model. It delivered 199 and 114 faults, but the others' miss rate did not fall. The model draws each master's spikes independently; the real delays probably hit both, and a release needs two such hops.

It had further defects, which stay unfixed in its commit:

- With a trip delay of 100 ms it missed 97 of 800 against 63. A master that has lost frames may decide only once its peer's notice from after the handover has arrived, and otherwise refuses for good. Any design with frequent handovers has this cost.
- An independent tester (a model) found that jitter of 3 ms moves authority to a worse standby, that a fault undoes an ordered handover, and that with the masters cut from each other an overlapping delayed fault is refused.
- Each handover writes a log entry and a line of the text log at one master, and a commit of the new epoch at every substation. By my reading, a status that is sampled during a lapse shows the whole area unprotected.

Speculating only while such a grant would lapse under 1% of the time would cost about 0.25 point (calculated), and might serve moderately noisy hosts. It would have been off on these machines and in the model, so it was not built.
