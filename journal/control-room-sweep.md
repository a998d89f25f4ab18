# The control room's outputs under random failures

**Problem.** [The audit](load-check-of-0.7.0.md) judged only `tripped`, `this_master_is_holder` and `zone_protected` under a block, and none of them near a failure. It took an invalid point for off, and read no metric.

`tools/audit/points.py` and `metrics.py` now compare these with the trip signals, the claims of authority and the orders, also during failures:

| Output | Rule |
|---|---|
| Pulses | Each row has its pulse at both masters, once, or a later `events_lost`. `tripped` needs signals, `trip_inhibited` an order, and a refusal of a tripped fault its correction |
| Holder and `area_unprotected` | A valid value agrees with the captured claims |
| `zone_blocked`, `zone_in_shadow_mode`, `zone_protected`, `zone_locked_out` | A valid value agrees with the confirmed orders, the status, the next fault and the signals |
| Metrics | The count of timely trips lies between the undisturbed and the signaled ones. The holder's count of unprotected zones agrees with the orders and the status |
| Text log | A trip's line appears once |

Two runs on the programs from before [the fixes](bugs/points-are-wrong-with-good-quality.md) raised 18 flags, among them three of those bugs.

## The sweep

`tools/audit_run.py random DIR SEED --elastic-clock`, for the seeds 9200000 to 9200043, with `--substations 8` up to 9200010 and then 5, on the programs of 9600a512. Each run had one core of a loaded machine and took 42 to 404 s.
The target was 100 runs. 43 ended, with every profile, and 9200042 was stopped unjudged. They had 2,072 faults, 300 kills, 356 handovers, 1,237 orders and 15,807 answers.
No pulse was lost without `events_lost`, repeated or sent without its cause, and no metric or text line was wrong. 14 runs had a flag:

| Flag | Seeds | Cause | Result |
|---|---|---|---|
| `zone_locked_out` off for one sample after a cut | 9200018, 9200028 | Frames arrived before a heartbeat | [Fixed](bugs/points-are-wrong-with-good-quality.md) |
| `area_unprotected` for one sample beside a holder, from a master that could not see it | 9200022 | Substations' refusals raised `no_holder` | Fixed |
| The same | 9200032 | Two of the area's three substations had just started, and reported `no_holder` until their first heartbeat. Inferred | Stays. Neither could have tripped then |
| An explanation's reason differed from its row's | 9200013, 9200035, 9200038 | The order of the entries | [Fixed](bugs/explanation-had-another-reason-than-its-row.md) |
| A moving zone's row named a substation that had tripped; an event report lacked its fault | 9200025 | One area's view | [Fixed](bugs/late-row-of-a-moving-zone-named-a-substation-that-tripped.md), but for the names after the loss of both disks |
| A status named the right holder with its former epoch | 9200030 | The first answer of a master that had been paused for 6 s | Stays. Expected failure: `area.PartialKnowledge.StatusAfterAPauseNamesTheHoldersCurrentEpoch`, in which the holder restarts during the pause |
| A zone that read protected was refused, or late | 9200034, 9200041 | Another fault had begun 6 and 13 ms earlier | Limits of the fault rule; both have their rows |
| `zone_locked_out` came on after 0.5 s | 9200001, 9200004, 9200009 | The audit's client read events up to 0.55 s late, once from a process that had ended | The audit uses the time tags |
| `test-trip` took 4.503 s | 9200009 | The command needed 1.5 s to start, and the run ended | The host |
| `network_b_failed` without a failure | 9200041 | Slow routes of a master that the run's first status lacked | The exemption reads the first 2 s, but only statuses that end before the first failure. That bound came after the runs, which were not judged again |

Seven more runs with those fixes, the seeds 9200044 to 9200050, had no flag. None of them had a rollout.

**`refused` that reverts to `unconfirmed`.** The answers of the first 11 runs had five such rows, all in one answer: both masters had been killed, and their files were read. A running master also vouches for
the time since its last entry of coverage. The row only claims less, as `unconfirmed` is documented, so nothing was changed.

**A tie line's breaker-failure stage** has breakers that only the other area measures. Its `zone_locked_out` ignores them. Invalid quality would have lasted for as long as no breaker is locked out.
Its expected failure is `area.PartialKnowledge.TieStageIsLockedOutByTheOtherAreasBreaker`.

## The live page

Chromium showed a run of 120 substations with mixed stations, a cut-off substation, a full disk, a block and a bus trip. Its 6 alarms, 26 zones, 3 lockouts and the order equaled those of `wabp status`, with `substation_unreachable` first
and the clock's warning last. After the run, the newest row had the facts of `wabp explain`. The lease's column had pushed the witnesses out of their panel, so the epoch now stands under the holder.
