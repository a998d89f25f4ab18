# Misses without an injected cause, and the mixed campaign's share on time

**Found by:** the mixed campaign. Its share on time fell from 93% in 0.4.0 to 75% in 0.5.0, and some misses had no `miss_cause`.

## The fall comes from the scenarios

All runs start at seed 5100000. The new scenarios have two CT cores. The cells are percentages of all faults, by `miss_cause`.

| Scenarios | Programs | Runs | Faults | On time | Substation's clock | Substation down or paused | Masters and paths | Operator's order | None |
|---|---|---|---|---|---|---|---|---|---|
| Of 0.4.0 | 0.4.0 | 40 | 7,215 | 92.3 | | | | | |
| Those of them with a miss | 01a2875 | 37 | 7,007 | 92.5 | 1.6 | 1.8 | 3.7 | 0 | 0.4 |
| New, without drift of substations, blocks or shadow mode | 01a2875 | 30 | 4,800 | 83.9 | 1.6 | 6.6 | 7.6 | 0 | 0.3 |
| New, without drift of substations | 01a2875 | 30 | 4,775 | 75.5 | 1.8 | 7.5 | 8.4 | 5.9 | 0.8 |
| New | 01a2875 | 30 | 4,752 | 69.3 | 9.2 | 8.1 | 7.3 | 5.1 | 0.9 |

The programs do as well as 0.4.0 on its scenarios. Of the 23 points, drift takes 6, orders 8, and more outages of substations, masters and
paths 9. Orders cost more than the faults that they inhibit, probably because such a fault lasts about 380 ms and masks others.

## Misses without a cause

`wabp campaign --one-core-percent 0 --runs 60 --seed 5100000 --misses` at 0933a45 had 76 in 10,331 faults: 12 late, and refusals as `window_closed` (38),
`contradictory_evidence` (10), `alignment_unverified` (9) and others (7). I traced them with `wabp check --trace`, and with a temporary print of the
conditions in `WindowTracker::find_trip_obstacle`. A case is written as the seed's last two digits and the fault's index.

**`window_closed`, 18 traced** (12/83, 14/315, 32/110). The rule tripped, but in 17 of them each checkpoint before the fault was `inconclusive` at one
end. Uncleared faults had caused an undervoltage, which had changed since, so the fault could be older than its window. A substation or the peer
could then already have refused it, or the peer decided it. That is the rule against conflicting outcomes at work, and it is not new: in six of these
scenarios 0.5.0 has 19 refusals without a cause, against 21. Not changed.

**The holder refused what its peer decided, 3 of the 12 late** (14/323, 26/105, 33/42). Each fault began within 100 ms of a handover. In the first, the new holder had a
gap in its frames and no conclusive checkpoint after it, so it could not exclude an earlier decision of its peer. The peer could.
See [new-holder-refused-what-its-peer-decided.md](bugs/new-holder-refused-what-its-peer-decided.md).

| Other late faults | Cause |
|---|---|
| 14/263 to 265 | The holder restarted 0.9 s after the standby's clock had stepped by 0.34 ms and back. After the settling time and the quarantine, the standby first staged 1.02 s after the step. 0.5.0 has the same gap of 131 ms. The checker misses this cause, because it takes a master that sent the decision at any time as recovered |
| 05/153, 07/28 | Repeated cuts of the holder, of 8 or 9 ms each. In the second, it regained authority between two cuts |
| 13/173, 15/23 | The holder failed while its own or the standby's paths were impaired |
| 11/123 | The peer is sited at one end of the line, so one link, down for 35 ms, cut the holder from both |

Not traced: the other refusals, and the real-process misses in [benchmark-runs.md](benchmark-runs.md), whose records are gone.
