# The independent check of 0.7.0

**Problem.** [The audit](random-check-under-load.md) had run 21 random scenarios, and knew only the features of 0.6.0. A model that wrote none of the product listed what 0.7.0 promises, extended the audit, and ran it on fresh seeds.

## What the audit covers

| Promise | Before | Now |
|---|---|---|
| P1 to P7, orders, `wabp audit`, rows, gaps, filters, exports, status, recovery of alarms | Yes | The same, with ownership that changes in time |
| No stage trips before its delay | No | The trip delay, the breaker-failure timer and the dead-station delay, from the injected inception |
| Trip inputs and dead stations | No | The profile `backup` |
| Two networks, mixed stations, failures of processes and hosts | In separate runs | Together, in `combined` and `rollouts` |
| `wabp rollout`: no trip under a confirmed block or by the wrong area; released zones are listed, with an alarm; armed within 2 s | No | The profile `rollouts`: moves of tie lines or a substation, killed steps, aborts, an omitted `begin`, orders with old and new files |
| The status predicts the next fault | Only for a miss with an injected cause | Both ways, with counts |
| Text logs, event reports, lockouts, IEC 60870-5-104 | No | Each against the trip signals or the orders, in every run |

Not covered: merges of areas, which `zone_move_benchmark.py` and the campaign have; moving disconnectors; the planner, the importers and the live page; upgrades; authentication beyond an unknown operator's key.
A random run captures no frames or grants, so only the scripted scenarios and the product's checker judge the evidence and the quorum of each command. That checker cannot judge a moved zone.

**How to deploy files under the launcher.** The benchmarks start their own daemons, so the run's record lacks those restarts and logs. Here the scenario restarts every node at fixed times, and the client only copies files before that.
The record is then complete, and random failures hit the deployment too.

**Wrong guess: more concurrent runs give more results.** Four runs on eight shared cores took 55 to 110 s each. Seven advanced at 2% of real time, because each thread that is due polls a held clock every 0.4 ms.
Four of those were ended unjudged. With two cores of its own, a run of 10 substations takes about 60 s, and one of 120 took 74 s on eight.

## Runs before the final commit

156 random runs on five builds from 4ae4ff9c to 80ba0a4c, on the elastic clock: 21 or 22 each of `backup`, `combined` and `rollouts`, and 6 or 7 of each other profile. One had 120 substations, and the others 3 to 24.
They had about 9,300 faults, 1,600 kills and restarts, 6,000 orders and 98,000 answers. The seeds are from 7100000 to 7163025. No healthy plant was tripped, no confirmed block failed, and no two masters held authority.
The 22 scripted scenarios ran once on 647a8967, on the host's clock.

| Flag | Runs | Cause | Result |
|---|---|---|---|
| A row named the other area's master; `explain` contradicted the row; an event report had `unknown/28` | Most rollouts | The history [mixed the two areas](bugs/history-of-a-moving-zone-mixed-two-areas.md) of a moving zone | Fixed in f3dc64a4 |
| `cleared_by_main` for a fault that backup relays cleared after 370 ms | 4 | A terminal or master returned just before the fault's end | Fixed by ea2014d7 |
| An isolated standby read `refused`, although one end had tripped | 1 | The cut-off end's refusal defeated the rule for [such a master](answers-of-an-isolated-master.md) | Fixed in f3dc64a4 |
| An event report named an order's target `unknown/13` | 3 | The other revision's master had accepted the order | Fixed in 5f89f9c3 |
| A healthy network's alarm, without end | 1 | [The other network had returned](bugs/returning-network-alarmed-the-other.md) | Fixed in 89078dd3 |
| A reclose onto a fault tripped 2 to 7 ms before its delay of 60 ms | 3 | After a dead time of 20 ms, its window started before the first fault had ended. Only the product's checker flags it; the audit joins the two periods | **Open,** with an expected-failure test. In simulation, about one such reclose in 40 trips up to 13 ms early |
| A zone that read protected was `late`, as `not_persistent` | 3 | The interlock withheld a trip during another fault | A stated limit |
| The same, as `past_deadline` | 1 | The second network's path took 14.3 ms, so some dry runs passed | Open; the fault has its row |
| Breaker-failure stages read as healthy trips | 2 | The scenario restarted a station whose trip coils were still dead. The breakers did fail, but the record did not say so | The generator no longer draws that |
| No holder for 1.3 s, in the scripted area of 120 | 1 | On eight cores and the host's clock, the restarted masters took 1.1 and 1.3 s to start | The host |

The other flags were errors of the audit. Each rule that became looser is listed here.

| False flag | The rule now |
|---|---|
| A stage that a trip input started could not be decoded | Decoder fixed |
| A double busbar's trip omitted breakers behind open disconnectors | There, the set must contain the necessary breakers and lie within the zone's |
| A holder that heard no substation sent no bid | A peer's grant also shows that it held authority |
| A gap became permanent by a later crash | The masters must stay healthy until the coverage was due |
| Two adjacent gaps covered one downtime | They are merged first |
| `network_b_failed` without a failure | Allowed with paths of up to 9 ms: a simulation showed that detour at 15.1 ms |
| `wabp audit` lacked a lone master's orders after it lost its disk | Allowed inside a gap, as documented |
| `test-trip` took 5.2 s | 2 s more beside a paused master, and twice the time during a rollout |
| `late` with the reason `interrupted` named a substation that had signaled | Allowed, as documented |
| One area's answer about a moving zone differed from that of both | Only the answer of both is judged. `config_mismatch` may last its 60 s |
| A clock's drift reached the tolerance at a fault | A running drift counts as a new failure |

## Status against the next fault

The status is the last one that ended before the fault, at most 300 ms old. A *change* is the start or end of any failure within 500 ms before that status or up to the decision, or a concurrent order on the zone.


| | Read protected | Of those, missed | Read unprotected | Of those, tripped |
|---|---|---|---|---|
| 140 earlier runs, no change | 1,998 | 5 | 332 | 2 |
| The same, after a change | 3,171 | 359 | 1,756 | 273 |
| Final commit, no change | 587 | 2 | 90 | 0 |
| The same, after a change | 716 | 85 | 434 | 88 |

So the target of under 1% tripped is met without a change, and that of no miss is not. Each of the seven misses is traced here, and read `late`: four were withheld by the interlock, and one each had a path near the deadline, a drifting clock and a needless handover.

The clients toggle blocks several times a second, and every area's failures count, so most faults follow a change. Those faults were not traced one by one. The two zones that tripped while they read unprotected were `not_rolled_out`: their former area
still ran them, as documented.

## Rollouts

The full counts of [the commit's design](committed-zone-moves.md) had been run, so only a part was repeated on fresh seeds. Nothing failed.

| Run | Commits | Aborts | Killed commands | Lost disks | Armed within |
|---|---|---|---|---|---|
| `wabp campaign --class zone_move --seed 7300000 --runs 40`, on 4ae4ff9c | 80 | 70 | 100 | 156 | 568 ms |
| The same with `--seed 7400000 --runs 60`, on the final commit | 120 | 121 | 165 | 216 | 472 ms |
| `zone_move_benchmark.py --seconds 130 --seed 7500`, on the final commit; 151 faults met a confirmed block | 12 | 4 | 1 | 13 | 0.56 s |
| The audit's 26 runs of `rollouts` | 15 | 14 | 19 | Not counted | Checked against 2 s |

## The final commit

26 runs on the programs of 2fad14a9: 7 `combined`, 7 `backup`, 5 `rollouts` and 7 of other profiles, with 2,142 faults, 322 kills and restarts, 246 handovers, 1,134 orders and 17,487 answers. No promise was broken, and no daemon ended at an invariant.
One later change, an early return for a zone without terminals, is not in those programs.

Two runs had 120 substations in one area, with two networks and mixed stations, and neither had a flag. In 7180082, three masters were killed, as processes and as hosts. In 7180002, both kills waited for a decision and never fired;
a simulation of it misses the first one too. A rollout among 120 substations was started on two cores by mistake, and ended unjudged.

| Flag | Cause |
|---|---|
| 7183012: a zone that read protected was `late`, as `not_persistent` | The interlock, beside two faults of the same instant |
| 7182012: the same, as `stale_epoch` at one end | A handover without an injected failure. The holder's bids were up to 2.8 ms apart, under the launcher's timeout of 3.5 ms for two cores, and 1% of datagrams were lost. The new epoch reached that end before the old command, and the standby's own deadline had passed, because it had the frames 6 ms earlier. A random run captures no grants, so why the witnesses changed sides is inferred |
