# The last misses of the failure classes

## Problem

At 135ac10, four of ten classes missed 99.99% on time, and areas of 10 to 40 substations reached 98.2 to 98.4% when the
holder failed. I traced misses with `wabp check --trace`. All figures are simulated or closed-form, with paths of 2 to
9 ms, 0.2 ms of jitter and 0.1% loss in bursts of two unless stated. The aimed scenarios below came from a scratch
generator, 50 faults an area, with the same seeds for each variant.

After a crash, the trip waits for two things. With D the time by which the holder's evidence follows the standby's:

- expiry: D + 2 x (holder to witness) + margin;
- release: D + (holder to witness) + timeout + (witness to breaker).

## Small areas

Share of lines predicted over 14.6 ms at the worst crash instant, either master holding, 60 plans a size. "Search" picks
the witnesses for each pair of sites and rates every zone; before, a pair was rated with its five nearest witnesses and
single substations. "Path" is the factor by which the worst path may grow.

| Variant | 5 substations | 7 | 10 | 13 | 16 | 24 |
|---|---|---|---|---|---|---|
| 135ac10 (path 1.25) | 48.8% | 34.2% | 13.5% | 6.3% | 4.3% | 0.55% |
| Search alone | 50.6% | 34.3% | 13.9% | 5.8% | 4.4% | 0.35% |
| Margin of 1.25 ms alone | 32.8% | 24.8% | 9.1% | 4.2% | | |
| Margin of zero alone | 28.5% | 21.7% | 7.2% | 2.7% | | |
| Three witnesses where five miss, alone | 32.2% | 25.4% | 3.8% | 0.9% | 1.3% | 0 |
| Search and path 2 | 47.5% | 19.4% | 4.5% | 0.5% | 0.2% | 0 |
| Search, path 2, shrinking margin | 30.6% | 9.4% | 1.8% | 0 | 0 | 0 |
| Search, path 1.25, shrinking margin, three witnesses | 14.7% | 13.2% | 0.8% | 0.8% | 0.65% | 0 |
| The same with path 1.5 | 7.4% | 2.1% | 0 | 0 | 0 | 0 |
| The same with path 2 | 7.4% | 1.8% | 0 | 0 | 0 | 0 |
| **The same with the corrected prediction (kept)** | 9.3% | 2.2% | 0.05% | 0 | 0 | 0 |
| Areas with three witnesses, of 60 | 57 | 50 | 39 | 8 | 2 | 0 |

I expected most from the search, and alone it gave nothing. The longer path is partly an artefact of the testbed: a
scenario maps the worst path onto 9 ms, so a longer one compresses all others. Unmapped, the worst path grows by 8 to
16% on average. With the links' own delays nothing is near the deadline: Velmora keeps all its masters and witnesses, and
its planning takes 3.2 CPU seconds instead of 3.0.

Three witnesses reverse the choice in [handover.md](handover.md). One master failure is a case that P4 promises, whereas
two witnesses lost together cost under a second until they are replaced. At first the rule had no size limit, and gave three
to half of the 120-substation areas with paths of 4 to 9 ms, for 0.66% against 0.86%. It now stops at 30 substations.

The prediction had a bug, which four misses in one 11-substation area exposed. It assumed that a witness never
waits for a notice that would come too late, but the witness skips the wait only for a slower standby. All rows but the
last have that bug. Skipping the wait whenever the witness's own relay has picked up would give at most 2.0% instead of
2.6% at 7 substations (100 plans), so it was not built.

The margin shrinks only where a deadline needs it, because a short margin turns stalls into lapses.

## Each change in simulation

| Change | Aimed scenario | Misses without | With |
|---|---|---|---|
| Everything | Holder paused at each decision, 10 to 20 substations, 4,500 faults | 158 | 1 |
| Shrinking margin, on the new plans | The same, 1,500 faults | 3 | 0 |
| First grant sent four times | The same with 3% loss, 10 to 16 substations, 3,600 faults | 29 | 23 |
| The same, beside repeated notices | | 30 | 18 |
| Notice sent four times (removed: 15 more sends a decision) | | 29 | 30 |
| Witness relay, with the new plans | Holder cut from one end 185 to 205 ms before the fault, 1,200 faults | 77 | 31 |
| Planned epoch adopted only when used | | 31 | 0 |
| Everything | All paths of the holder step up by 3 to 6 ms around the fault, 1,200 faults | 122 | 4 |
| Bids sent during such a lapse count as claims (removed) | | 22 | 30 |
| Returned witnesses confirm the epoch | Holder stalls, below, 3,624 faults | 2 | 0 |

Two changes were not measured alone; each has a scripted test that fails at 135ac10. A lapsed holder's grant also goes to the
targets that its peer names, and it is not lengthened beyond its own staged decisions' deadlines.

**`end_cut`** was not burst loss, although the checker's text suggested it. In the miss that I traced, the masters were 5.9 ms
apart and the detour took 15.0 ms. Reporting that detour as the path would have removed such faults from the denominator,
but the standby had a 9 ms path, so witnesses now relay. The next 3 misses in 24,000 were a planned handover: the
witnesses' broadcast made a relayed command stale in flight, and the successor's copy had expired or changed epoch.

**Slow standby.** These misses were mostly in the report, not the product. For a breaker that executed nothing,
`path_delay_ms` was that of the first master to deliver anything, often the deposed holder's useless copy. It is now the shortest path
of the masters that had not failed. Of five traced misses, four had a surviving master with a path of about 15 ms, and
leave the denominator; the fifth was lost frames. This gains no trip: the share of all faults on time in these classes did not
rise on 60 to 120 substations.

## Needless handovers

Storms with `pause` events at random times, about every 40 ms for each stalled node.

| Stalls | Substations | Faults | 135ac10: handovers, late | After the changes |
|---|---|---|---|---|
| Holder, 1 to 4 ms | 30 to 50 | 1,792 | 300, 0 | 420, 0 |
| Each master | | 1,792 | 317, 0 | 407, 0 |
| Each witness | | 1,792 | 0, 0 | 0, 0 |
| Each master and witness | | 1,792 | 318, 0 | 378, 0 |
| All seven together | | 1,792 | 276, 0 | 389, 0 |
| Holder, 1 to 15 ms | 10 to 30 | 3,624 | 990, 4 | 1,366, 0 |
| The same, other seeds | | 23,727 | | 8,916, 2 |

No run violated a promise. Handovers became about a third more frequent, probably because shorter grants let more
switches serve a decision. No late fault that I traced followed a handover; they came from its absence. A witness that
had once switched alone reported a higher epoch for the rest of the tenure, so substations ignored its grants. With three
such witnesses, a lapsed holder's staged decision was never released, yet it lengthened the grants and blocked the switch.

My first fix let a substation continue an epoch from the holder's last nomination. Nominations are 70 ms or more apart, so it
left 1 of the 2 late faults, and 3 instead of 2 on the other seeds. Now the witness does it: a claim sent after its run began
proves that its higher grant started nothing. Spin finds no error in 593,372 states with three failures and 2,973,491 with
four. Of the last two late faults, one had two stalls within 5 ms, and the other was decided 83 ms into its window.

## A refusal after a kill

One real kill run had a `window_closed` refusal, and its record is gone. Its seed is all on time in simulation. 262 other seeds of
that scenario (62,880 faults) gave one such refusal. Both masters refused, 180 ms before the next kill: a simultaneous
fault restrained the differential until the last healthy checkpoint had left the records. That is a limit of the fault rule. It is
the likely cause of the real case, but that is not proved.

## Proofs and restarted witnesses

On real processes, a replaced witness rejected commands as `unproven_epoch` for 100 to 280 ms. Two defects can cause
that, and scripted tests reproduce both. It could not verify its own earlier grant; it now tags that grant with a key that it
shares with another substation. And a returned witness's tags shared no instant with the others' until the next renewal.

## Lost frames before a crash

The campaign at 9e14047, on fresh seeds, left 15 misses in 186,900 faults of the three holder classes with equal paths: 99.992%,
so a class of 30,000 passes or fails by chance. In each, the holder failed 2.3 to 4.2 ms after the standby's evidence.
Three traces show lost frames directly, as a later evidence tick; in the others I did not check the frames.

If loss delays the holder's evidence by 2 ms or more and the holder then fails, the standby's deadline is too near. Two
more misses, in 25,000 faults, confirmed it: the holder decided 2.0 and 2.9 ms after the standby.

Switching whenever the holder has not commanded in time needs delays that a witness does not know, and hands over
without any failure, so it was not built. Duplicating urgent frames was first rejected too, because datagrams are the
limit between machines. That was wrong: only the substations near the fault need it, and only for its first ticks.
Offline, on 10,434 frames that decisions rested on, in storms with many weak faults:

| Sent twice | Share of those frames | Datagrams a millisecond added to about 50 |
|---|---|---|
| First 3 ticks in which a voltage falls 0.03 or a forward current rises 0.3 pu | 64% | 0.2 |
| The same with 0.01 and 0.1 | 76% | 0.7 |
| First 6 ticks, counting a voltage's rotation too | 82% | 1.9 |

The middle thresholds were built, with four ticks. With the holder paused at each decision and losing 5% of its frames
in bursts of two, in areas of 14 substations, misses fell from 37 to 9 of 3,000 bolted faults, and from 29 to 12 at 25 ohm.
