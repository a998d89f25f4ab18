# Independent promise check

The checker and the product come from the same design, so they can share a mistake. A model that had not written the
code therefore listed the promises, recorded real processes while they failed under storms, and judged that record with
its own script, `tools/audit_run.py`. It did so twice: before and after the fixes that followed. Another such model
repeated the recordings after a fix in `src/measurement`, and a third extended the script and reviewed the checker again.

## Promises and checks

| Promise | The script demands |
|---|---|
| P1: current epoch, every required frame | Each executed record equals, byte for byte, one that its substation had delivered to a master. A command had been delivered. The substation's frames had reported no higher epoch. Each trip signal has an execution. No terminal has two records for one executed tick. |
| P2: no conflicting decisions | One window and breaker set for each fault among delivered commands and executions. No second execution. No execution after a refusal's logged time, or after an answer showed it. |
| P3: decisions survive, unchanged | A kept disk loses no entry. A decision that any answer showed as saved is in every later complete answer and in both final logs, unless both disks were replaced at once. |
| A returning node catches up before it answers | A master that restarted while its peer was down never answers `complete: true`. |
| P4: on time, or reported | No execution past its deadline. The deadline starts at most 50 us after the captured delivery of the evidence, also during pauses. `wabp decisions` lists every fault, reclose and due breaker-failure stage, as `on_time` only if every necessary breaker accepted, as `late` only if one did not, and finally as `unconfirmed` only after a crash of a target or of both masters. |
| P5: one holder | Every command and release follows the delivery, to that node, of a quorum's grants for that instant. The masters' claims never overlap, nor do one witness's grants to the two. |
| P6: no healthy element trips | Each execution has an injected fault or stuck breaker, and exactly its zone's breakers. No failed instrument and no clock error is an excuse. |
| P7: blocks and shadow mode survive failover and lost disks | No trip of the area, zone or breaker between a confirmed order and its reversal, and no inhibited command at any other time or target. No master sends, stages or relays an unmarked command for it then, nor after `wabp block` has printed that this process accepted an unconfirmed order. Every answer gives a zone's id its planned name. |
| Epochs only rise | Each new epoch that a master claims on the wire, and each that `wabp status` shows, is above the area's earlier ones. |
| Gaps are shown | A killed or paused substation with no frame within 64 ms of an instant has a gap there. No answer with a gap is `complete`. |
| Orders need an operator's key and are audited | An order with an unknown key fails and has no effect. `wabp audit` lists it and each confirmed order, unless both disks were replaced at once. |
| `wabp status` and `wabp decisions` are true | The named holder claimed that epoch within 0.5 s. The last status lists the orders in force. A clock step and a master's stalled disk raise their alarm within 1.2 s. Every listed execution took place. A dead substation's zones are listed as unprotected within 0.5 s. The CSV export, and `wabp explain` for up to 30 rows, agree with the JSON rows. |
| A saturated master sheds frames and says so | Its metrics count `overload` drops and a status shows `datagrams_rejected`. All other checks apply meanwhile. |
| `report.json` is true | Each fault's outcome, epoch, `saved` and two latencies (to 50 us) equal the script's own. |

## Method

```sh
tools/audit_run.py all DIR    # every scenario; or one of them:
unshare -rn tools/audit_run.py record tools/audit/scenarios/crashes.toml DIR
tools/audit_run.py check DIR
```

`record` captures every UDP datagram with dumpcap, queries `wabp status` up to ten times a second and `wabp decisions`, for each master and for the whole run,
about three times, and sends the scenario's operator orders. `check` decodes the capture and the SQLite logs
itself. From the testbed's record it takes only the topology, the injected faults and events, the trip signals,
unexpected exits, and the copies of the logs from before each restart. It does not verify MACs or evaluate the fault
rule.

The scenarios in `tools/audit/scenarios/` cover kills mid-decision, a standby 6 ms slower, all five disk modes, both
masters at once, pauses, cuts, 40% loss, three of five witnesses lost, clock steps, stalled and full disks, tie lines, a
stuck breaker, orders across failover, failed CTs and VTs around line and bus faults, floods, clock drift, outages of a whole area, delay spikes, the replacement of every substation's process, a full receive ring, saturated masters, and Sampled Values with GOOSE. The host was overloaded throughout, so late faults were not counted as defects.

To show that it can fail, every `check` also alters about 25 recorded values one at a time, such as an epoch, a record
or a deadline, and demands a new violation from each. All were caught. The check of returning masters failed on
defect 1 below.

Separately, 363 scenarios written from the public scenario specification ran through `wabp simulate --strict`: every
action, key and target form, odd combinations, bad input, one and two areas, and three MATPOWER cases.

Two alarms were the audit's own errors. It first missed that a witness counts its own grant without a datagram. And with a
large buffer dumpcap started seconds after the run, so `record` now waits for it and rejects a capture with drops.

## First pass

Six runs with 16 to 24 substations an area, 656 faults and 4.9 million datagrams showed no breach of P1, P2, P4, P5, P6
or an order, no lost decision, and no wrong figure in `report.json`. The runs and simulations found:

| | Defect | In the second pass |
|---|---|---|
| 1 | A master with an old, full disk answered `complete: true` without a merge: the flag was read from that disk. | Fixed |
| 2 | `wabp decisions` beside a restart failed with an SQLite error or SIGBUS, and twice made `wabp run` abort. | Fixed. The cause of the SIGBUS was not confirmed; it did not recur. |
| 3 | A second fault on a faulted line (`relation = "same"`) was a false `unreported`. | Fixed |
| 4 | After every substation's clock stepped back by 5 s, a fault was unreported. | Fixed |
| 5 | Jitter of 1 or 2 ms alone caused 10 or 61 handovers in a scenario of 1.2 s. | Fixed |
| 6 | A handover for an expiring staged decision made a live holder's timely command stale. | Fixed |
| 7 | In a dense sequence, 1 of 2,640 bolted faults was refused with no failure injected. | None on the same seeds; the cause was not confirmed |
| 8 | A reclose onto a fault within 20 ms was refused, and `wabp decisions` hid that refusal. | Still refused. It has its own row by a change that was not checked again. |
| 9 | A kill mid-decision can make the fault late in a very small area. | Open |

## The checker's relaxations

| Relaxation | Judgement |
|---|---|
| A fault period under 3 ms is `undetectable` | Sound. That is the documented pickup time, and the fault stays in the denominator. |
| The deadline check ignores deliveries that a pause or a flood may have dropped | It could hide a deadline restarted after a pause. The audit has no such exception and found none. Floods were not run. |
| A decision that was sent, never logged, and followed by a kill is a note | Too wide: a kill at any later time excused it. Now limited to 10 s. |
| `--strict` excuses a command that the network lost | Too wide: it would have excused a holder that never retransmitted. Narrowed. |
| A refusal whose window starts before inception does not conflict with a later trip | A gap, because a window can start 32 ms early. Kept, as such a refusal may concern an earlier disturbance. The audit includes those 32 ms and found no conflict. |
| A fault between silent substations is `refused` on the refusal of another zone | Documented. The operator learns the substation, not the faulted zone. |
| A breach of P5 during a clock error is a note | Within the promise's assumptions. The audit has no such exception, on the nodes' own clocks, and found none. |
| A fault is `refused`, with a note, if every substation that could measure it was down | No log holds it, so strictly it is unreported. No design could report it. |
| No breaker-failure stage is due beside another fault | Too wide at first: any fault counted, and for good. Now only a bolted one on another zone that lasts about as long. |
| A standby's refusal for missing frames does not bind the holder | Judged acceptable, but withdrawn. Its replacement ignores refusals that start before the fault carries the pickup current, and is sound. |
| Overlapping faults share a decision; detectability is judged for each period; claims are converted across a clock step | Sound. |

Four changed tests were reviewed by reading, without running them. The bound of `StepInPathDelayCostsOnlyTheAddedRoundTripTime` is tight,
and so is that of `LateGrantsDoNotEndALoneMastersEpoch` for a paused holder; for paused witnesses it had about 6 ms of
slack. `ReplacedSubstationsKeepTripping` is as strict about violations as before, but passed with one trip in ten faults.
Both were tightened. The review itself missed that the original bound is needed beyond 25 ms, when the master sends
probes. `RejectsEachBitErrorThatChangesTheRecord` is stricter than the assertion that it replaced.

## Second pass

Commit `5226fae`, on a shared 32-core AMD EPYC VM. Each scenario was recorded once. Neither the script nor the product's
checker found a violation, and the two agreed on every fault.

| Scenario | Substations | Datagrams | Answers | Faults | On time | Late | Refused or inhibited |
|---|---|---|---|---|---|---|---|
| `crashes` | 24 | 887,988 | 192 | 152 | 146 | 0 | 6 |
| `partitions` | 24 | 926,085 | 171 | 136 | 126 | 5 | 5 |
| `clocks_and_disks` | 24 | 875,353 | 180 | 136 | 134 | 0 | 2 |
| `operator_orders` | 24 | 766,772 | 164 | 120 | 55 | 0 | 65 |
| `two_areas` | 44 | 908,242 | 177 | 72 | 72 | 0 | 0 |
| `stale_history` | 16 | 338,150 | 107 | 40 | 38 | 2 | 0 |
| `full_area` | 120 | 986,816 | 54 | 120 | 72 | 40 | 8 |

During `full_area`, with the capture and three simulations running, the host stalled for up to 753 ms and the link
emulator was 76 ms late at p99. One more run without them, which only the product's checker judged, had 111 faults on
time; the other 9 fell in the 0.5 s after three witnesses were killed.

Of the 363 simulations, 7 ended with status 1, each for a late or refused fault under `--strict` alone. Three more ended
with status 3, because they placed a fault on a de-energized line.

## Third pass

Commit `3affc3f`, which distrusts a CT from the first tick of a mismatch, on a loaded 32-core VM. Each scenario was
recorded once, while earlier recordings were being checked. In 7 runs with 776 faults and 5.7 million datagrams, neither
the script nor the product's checker found a violation. The two agreed on every fault, and every mutation was caught.

| Scenario | Datagrams | Answers | Faults | On time | Late | Refused or inhibited | Longest host stall, ms |
|---|---|---|---|---|---|---|---|
| `crashes` | 879,145 | 199 | 152 | 146 | 0 | 6 | 7 |
| `partitions` | 916,502 | 175 | 136 | 125 | 6 | 5 | 9 |
| `clocks_and_disks` | 873,015 | 180 | 136 | 134 | 0 | 2 | 4 |
| `operator_orders` | 760,538 | 163 | 120 | 54 | 0 | 66 | 3 |
| `two_areas` | 902,979 | 173 | 72 | 72 | 0 | 0 | 36 |
| `stale_history` | 334,967 | 108 | 40 | 38 | 2 | 0 | 4 |
| `full_area` | 1,002,273 | 63 | 120 | 86 | 33 | 1 | 646 |

None of these scenarios injects an instrument failure, so they test that commit only for regressions. Its own scenario,
`tests/simulation/regressions/open_ct_before_bus_fault.toml`, was therefore recorded once too. No healthy element
tripped: the bus fault was refused with `bad_quality`, and a backup relay cleared it. The promise checks found no
violation. `check` then raised `IndexError` in its mutation step, which requires at least one execution.

The simulations were not repeated.

## Second review of the checker

Commit `135ac10`, against the promises and definitions of the original requirements. Each suspected gap in the first
table's last two rows and the second table's first two became a scripted record with a wrong answer. The checker
accepted all five records; they are now in `tests/checker/exemption_test.cpp`.

| Change that had had no review | Verdict |
|---|---|
| The kill benchmark restarts the master 0.5 s, not 0.2 s, after arming the kill (`04d94f3`) | As strict. The old timing could restart before the kill. The restarted master still has 1 s, and the limits are unchanged. But no kill fell between two commands, and the published 301 of 358 mixed both timings. |
| A window is matched without the clock error first (`7e1c45d`) | Sound, but the fallback that it kept was not: after a 2 s step, a healthy trip was given to any fault of its zone within 2 s. |
| A refusal during a masked fault does not conflict with a trip (`99008e3`) | Too wide, although the first review above calls it sound. 1 ms of masking, or a window that started 1 ms early, voided a refusal made after 89 ms of fault current. |

| Exemption | Verdict |
|---|---|
| A decision that is in neither final log | Hid the loss of a saved decision in two disk losses 3.9 s apart. |
| `partly_blocked` counts as a rejection | Hid the trip of a healthy zone, and skipped P1, P2 and the deadline. |
| Drift excuses P6 | Granted only until the node can see the disagreement; it had no limit. Seed 421066 had 25 such trips. |
| A fault is `refused` if every substation that could measure it was down | Not granted: `wabp decisions` is empty. The first review's "no design could report it" overlooks that a master knows which zones are silent. |
| Any `miss_cause` excuses an unreported breaker-failure stage | Not granted, and not documented. |
| Any failed instrument of the substation, or a failure after the deadline, is a `miss_cause` | Too wide. |
| The deadline's tolerance is the longest stall of the whole run | Too wide: one stall of 1.2 s disabled the check. |
| The campaign ignores wrong decisions that no breaker executed, and a recovery fault that has a `miss_cause` or was not placed | The first break no promise, but must be counted. The others were too wide. |
| The 11 excluded cases of promises.md | Not granted, except two failed CTs for their own bus zone. The checker does report them. |
| P5 under a clock error; two failed instruments in one zone; faults under 3 ms; 21 ms of filter memory; a shared decision; an unlogged action just before a kill; stage 2 outside P2 | Granted. |

To measure the masking gap, 74 campaign runs, 13 regression scenarios and 36 aimed simulations were searched for any trip after
a refusal of its zone during the fault. Outside the runs that already failed, each such refusal was of a window that began at least
77 ms before the fault, and so concerned an earlier disturbance. The gap had hidden nothing in those runs.

The campaign never fails all substations at once. Of 600 simulations of one fault with one or two failures, mostly of many nodes,
8 had an unreported fault: 7 with every substation paused for 1.2 s, and 1 after all their clocks stepped back by 2 s.

### Later changes to checks and tests

| Commit | Verdict |
|---|---|
| `7638762`, `6621e7d`, `904d8a3` | They add tests and move helper functions; no existing assertion changes. |
| `5f93827` | Closes every gap above, except that of the substations that are all down. It accepts more in three cases, all sound: a refusal logged before inception does not bind; a fault that an earlier healthy trip clears takes that trip's outcome, which P6 still judges; a breaker-failure stage that is not due is not judged. Its 1.7 s for detecting drift exceed the documented 1 s. |
| `1fa2b92` | The kills are stricter, and the moved shard test is too. Faults after a stall of the grid simulator are labelled `undetectable`, which is not that word's meaning; such a run is invalid, so it cannot pass. |
| `4c3b6ca` to `c6069a8`, `95a6624` | They add tests or stricter targets; no existing limit changes. |
| `053be8a` | Two tests of the old refusal lock gave way to tests of both outcomes of its replacement. A trip on forwarded evidence after a refusal lost its unit test. A substation now dates a refusal at least 200 ms after it writes it, and the checker uses that date; the audit also uses the first answer that showed it. |
| `fb1740f` | Not as strict: `RefusesALineFaultWhileItsBusStaysFaulted` starts its line fault at 300 ms, not 200 ms, where it now fails. Rerun at 200 ms, the line is refused later and never tripped, so no wrong answer is hidden, but that case needs a test again. |
| `b56cb4a` | Sound. A failed master's path no longer counts as a miss's physical limit, which removes misses from the 99.99% target's denominator; that is no gain of the product. Drift is excused for less time, and the campaign fails whole areas. Its seeds now give other scenarios. |
| `c090494` | Granted: if each master is cut from a required substation, neither is reachable. |
| `7613d69`, `662a928` | Stricter: masking no longer voids a refusal, and restarted substations must report their outage. The deleted masking test is contained in its replacement. |
| `9604b6f` | Moves code unchanged. The mutation check gets 150 runs, not 50, so its pass says less about how soon the campaign finds a defect. |
| `f3baf43` | Sound: no breaker-failure stage is due after a reclose, because the testbed frees the breaker 50 ms after clearance and the timer takes 120 ms. A stage that is decided is still judged. No scenario can make a breaker stick at a reclose. |
| `10340e9` | Restores both cases lost in `053be8a` and `fb1740f`; the refusal at 200 ms is allowed 145 ms, not 95 ms. `SubstationsWithoutMastersWriteTheirRefusalAtOnce` kills the masters later, and also passes with its old timing. |
| `38d8b8b` | Changes two workloads, which fail when restored. The short bus fault of 2 pu now trips, correctly, so 0.8 pu tests the refusal. Two monitor tests gained a source impedance; with an ideal source, which no grid has, their faults no longer trip. |
| `38d8b8b`, `6969ef9` | Not as strict: the failure sweep calls more healthy trips indistinguishable. It compares two cycles, not the time until the first opening, and may replace a terminal with a load. The requirements grant no such class, so only the sum of both counts is comparable. |
| `63a3dda` | The closed loop judges detectability for each period, as the checker does. Its 16 tests also pass with the old rule. |
| `6eed843` | The ingest benchmark keeps its pass condition and now times timers and heartbeats, but with warm caches and full batches. Its rates are not comparable with earlier ones. |
| `6816a9c` | The same assertions, with the evidence delayed by dropped frames instead of a slow bus fault. |
| `3d389f0`, `84d53da`, `aac88f6` | Their changed tests are as strict or stricter. |
| `2614d2b` | Not as strict: after the packaging tests ended as invalid runs on a busy host, their unprivileged demo on two cores shrank from 16 substations and 20 faults to 10 and 10. Accepted, because they test the installation and their assertions are unchanged. |
| `f18a61d`, `6cdf51a`, `7e00fb7` | They add seeds or a test. |

The last commit reviewed is `7e00fb7`.

## Fourth pass

Five scenarios were added: `instrument_failures`, `bus_faults`, `floods`, `clock_drift` and `targeted_orders`. They were
recorded twice and the others once (`clocks_and_disks` twice), on the protection code of `135ac10` and a loaded 32-core VM.

| Finding | In |
|---|---|
| P6, in both recordings and in simulation: a line's CT opens 2 ms before a bolted fault at that end, and the healthy bus trips | The product |
| Drift did not shift the measurements on real processes: no healthy trip, against 7 in simulation | The testbed |
| A flood saturated the link emulator: 31 and 34 of 81 faults were refused, 19 without the capture, none in simulation | The testbed |
| A restart with an empty disk, beside `wabp decisions`, aborted `full_area` with "Directory not empty" | The testbed |
| A false P1: after a stall, one datagram's frames spanned 21 ticks, and the audit assumed 16 | The audit |
| A false latency: it ordered executions by drifting clocks | The audit |

The last of three more recordings of all 12 scenarios was at `a392d07` and took 5.0 minutes: 1,194 faults (1,038 on time, 43 late,
113 refused or inhibited), 8.4 million datagrams and 2,292 answers. All 258 mutations were caught. The only violation was the
P6 above. In the recording before it, dumpcap dropped 613 packets of `full_area`, and the audit rejected that capture.

Also open at that commit:

- `wabp decisions` shows a substation's refusal before it is final: 396 rows in four runs, up to 247 ms early. No trip followed one.
- A fault while every substation is down is in no log, and the checker calls it `refused`. The 600 simulations above
  no longer have an unreported fault.
- A simulated drift of 2,000 ppm in 6 of 24 substations still trips 3 healthy lines before it is detected.

## Fifth pass

All 12 scenarios were recorded at `2614d2b`, and again at `6cdf51a`, on a 32-core VM whose host was busy. At each commit only
`floods` and `full_area` were recorded a second time, because the run was invalid or the capture incomplete. Neither
ever passed, so the script's exit status was 1. The table counts their second recordings.

| Commit | Scenarios | Datagrams | Answers | Faults | On time | Late | Refused or inhibited | Mutations caught | Promise violations |
|---|---|---|---|---|---|---|---|---|---|
| `2614d2b` | The other 10 | 7,099,029 | 1,981 | 993 | 832 | 57 | 104 | all 219 | 0 |
| | `floods`, an invalid run | 504,484 | 156 | 81 | 81 | 0 | 0 | all 19 | 0 |
| | `full_area`, an invalid run | 1,045,208 | 97 | 120 | 53 | 34 | 33 | all 20 | 0 |
| `6cdf51a` | The other 10 | 7,615,191 | 2,070 | 993 | 868 | 18 | 107 | all 219 | 0 |
| | `floods`, an invalid run | 481,257 | 143 | 81 | 81 | 0 | 0 | all 19 | 0 |

The fourth pass's breach of P6 did not recur. In all four recordings of `floods`, the link emulator lost 3 to 11% of the datagrams
to buffer overflow. At `6cdf51a` both captures of `full_area` dropped packets, so only the product's checker judged it, and found no
violation.

The first recording of `full_area` at `2614d2b` was invalid too: substations waited up to 1.8 s for a core, and nothing tripped. It
breached P4 in two ways.

| Finding | Cause |
|---|---|
| `wabp decisions` lacked 6 faults | The testbed. The masters had merged few or none of 30 substations' refusals. For the two that were traced, the capture shows that the emulator delivered almost none of their log fragments. |
| The product's checker found an unreported fault, which the script did not flag. Both ends stalled for about 1 s while both masters lost power. | The product, at one end: a substation dropped a second measurement gap while it was still logging the first. The other end's silence was not explained. |

50 simulations missed the second finding. It appeared with both masters down throughout and two pauses of every substation 10 ms
apart, and disappeared without the branch that dropped the gap. `7e00fb7` fixes it.

The model that led the development, not an independent one, then ran the script on `7e00fb7`. None of the 12 scenarios had a violation,
but `floods` and `full_area` were invalid runs, because the link emulator overflowed. `two_areas` was recorded again after a timeout.

## Third review of the checker

Every change since `231dbe8` (release 0.2.0) to the checker, the campaign, the failure sweep's labels, the audit and existing tests.

| Commit | Change | Verdict |
|---|---|---|
| `404e3b1` | A trip signal that the testbed delayed makes the run invalid | Sound. It excuses only a breaker-failure stage of that breaker after its timer's expiry, and then gives exit status 3, never 0. |
| `404e3b1` | An action between a restart event and its execution need not be logged | Sound. It ends at the recorded time of the kill, and after 1 s at most. |
| `bb97ff0` | The audit collapses a flood's batched copies | Sound. It removes only exact repetitions. |
| `f1872eb` | A breaker-failure stage is due only if the breaker carried current | Sound. It replaces a wider guess with the simulator's current. Records of 0.2.0 lack that current and get no exemption. |
| `f1872eb` | A restarted substation's refusal of an interval reports every fault in it | Hid P4 violations. In a scripted record the holder and both ends ignored a fault, and a restart of the standby and one end 6 s later turned exit status 1 into 0. A campaign's healing restarts nodes in just that way. |
| `566be54` | The interval counts only if both masters and every end failed | Too strict, although the review had proposed it: 7 of 300 simulated outages of every node had a false P4. In each, a master had restarted while all substations were down. |
| `f1023e0` | It also counts if no substation could measure the fault, or the nodes had just restarted | Sound. None of the 300 has a violation; 3 are invalid runs. |
| `e3cf1e2` | Restarted masters keep their 1 s allowance until the area has a holder | Sound: it gives a `miss_cause` only if neither master is able. It also affects `path_delay_ms` of those misses. |
| `8839288`, `77b8cb5`, `603edd3` | The sweep's label `trip_with_two_failures`, and its new case families | Stricter: those buses were not judged before. `--fourier` adds a DC offset only to cases without a failed instrument. |
| `5cb6072`, `ac69668` | The ingest benchmark queues 8 ticks, not 4, from connected sockets | Its pass condition is unchanged. Its rates are comparable only with a baseline that runs the same benchmark. |

The other changes to tests add cases, are stricter, or follow a changed interface. The last commit reviewed is `3bac7e3`.

### Compatibility with 0.2.0

26 simulated run records of 0.2.0 gave the same exit status, and its logs and configurations opened. `wabp plan --verify` rejected an
untouched plan of 0.2.0 for its missing `has_source`, and the upgrade test wrote that key for daemons that reject it. Both are fixed.

Mixed releases broke no promise, but lost trips: each substation reruns its own fault rule on the one tick that the master chose.
The table counts the line faults on time, in one run each on real processes and a loaded host, at about `a844e7a`.

| Masters | Substations | Sampled Values, of 60 | Simulated source, of 140 |
|---|---|---|---|
| 0.2.0 | 0.2.0 | 60 | 140 |
| New | New | 60 | 140 |
| 0.2.0 | New | 5 | 135 |
| New | 0.2.0 | 59 | An invalid run |
| New (`78b2b23`) | 0.2.0 | 59 | 136 |

The documented order is therefore masters first. Even so, the upgrade test from 0.2.0 missed a fault in 3 of 6 runs at `78b2b23`.

## Sixth pass

Three scenarios were added (`area_outages`, `delay_spikes`, `replacements`), and the checks of witnesses' grants, unprotected zones and
exports. Trial recordings found two wrong answers, which `e413205` fixes:

- `wabp explain` answered with another id, time or reason than `wabp decisions` in 9 of 14 recordings. One merged consecutive refusals
  in ascending order and the other in descending order. Release 0.2.0 does so too.
- A refused interval vanished from `wabp decisions` if a trip of its zone was within 90 ms of its start. A simulation showed it.

`wabp decisions --from` still omits an interval that began earlier.

The capture itself had made `full_area` overflow: on loopback the kernel copied each packet twice. It now takes only the inbound copy.

All 15 scenarios were then recorded once at `8a6ed22`, in 5.4 minutes on a shared 32-core VM. Every run was valid and every capture
complete. Neither the script nor the product's checker found a violation of P1 to P6.

| Scenarios | Datagrams | Answers | Faults | On time | Late | Refused or inhibited | Mutations caught |
|---|---|---|---|---|---|---|---|
| The other 13 | 9,508,028 | 2,574 | 1,177 | 1,035 | 14 | 128 | all 333 |
| `floods` | 534,912 | 160 | 81 | 81 | 0 | 0 | all 23 |
| `full_area` | 1,054,504 | 94 | 120 | 83 | 29 | 8 | all 25 |

`full_area` had host stalls of up to 475 ms, and its link emulator was 87 ms late at p99; 28 of its misses have no injected cause. A
trial recording at `78b2b23` had 111 faults on time.

The script's exit status was 1, for one wrong answer. In `operator_orders` a line tripped on time at both ends. The
disks of one end and of both masters were then replaced, and `wabp decisions` called the trip `late`, `not_received` by that end. It should
be `unconfirmed`: the history takes a substation's merged log as proof even if that log began after the fault. The check first demanded the
lost execution itself. It now accepts `unconfirmed` there, and still fails on this recording.

`5d3fc66` fixes that answer. A trip can still read `not_received` if both its acknowledgement and the substation's log entry are lost.

## Seventh pass

All 15 scenarios were recorded once more at `3bac7e3`, partly beside a sanitizer run. Every run was valid, no check found a violation, and
the script's exit status was 0.

| Scenarios | Datagrams | Answers | Faults | On time | Late | Refused or inhibited | Mutations caught |
|---|---|---|---|---|---|---|---|
| All 15 | 11,146,944 | 2,832 | 1,378 | 1,228 | 21 | 129 | all 381 |
| Of those, `full_area` | 1,085,914 | 104 | 120 | 111 | 8 | 1 | all 25 |

In `full_area` the longest host stall was 4.5 ms, and each miss has an injected cause.

## Acceptance test of 0.3.0

A model that had written none of the product wrote scenarios from the public specification, each with its expected outcome.

| Scenarios | Runs | Unexpected results |
|---|---|---|
| 48 families of actions; 12 to 120 substations, up to three areas, four MATPOWER cases; `simulate --strict` | 1,056 | Two bus faults of 10 ohm were refused, and one line fault 0.64 s after a majority of the witnesses died. `master_latency_us` was null while the holder's disk was stalled. |
| A fault with up to two complications and a failure, at `0291498`; `simulate --strict` | 700 | One bus fault of 20 ohm was refused. |
| The 48 families on real processes, at `0291498` | 147 | None; lateness was ignored. |
| Boundary values, odd combinations and bad input, simulated and real | 84 each | A kill mid-decision was late with paths of 5 to 9 ms and of 9 ms. With every path over 20 ms the run is invalid. |
| Failed instruments, saturation, recloses and bus faults with `--process-bus`, at `b2f46e0` | 45 | False breaker-failure stages after a reclose within the GOOSE pulse: the testbed's breakers needed a rising edge. `f6d652e` shortens its pulse. |
| The simulated families again, with new seeds, at `7313f1f` | 1,225 | One bolted bus fault was refused, as by 0.3.0. |
| `--process-bus` again, at `7313f1f` | 45 | No violation; 8 ground faults on buses were refused in the 23 runs without a storm. In reruns of those 7 runs, 0.3.0 refused no bus fault but tripped 4 healthy buses; `c628b24` refused 4 and tripped none. |

`master_latency_us` and the paths of 5 to 9 ms are fixed. The five simulated refusals remained at `bed05ef`. The property
`FailedCtNeverTripsTheBusUnlessAFaultCoincidesInTimeAndPosition` failed about once in 6,000 cases, so in 1.5% of test runs; after a fix of the rule
it passed 100,000. At `7313f1f` the mutation check caught all five mutants.

The known failure cases of the design's earlier drafts were then put back into a copy of the code, one mutant at a time. Three that
change behavior passed the protection, area, replication, authority, monitoring and simulation suites, without their random campaigns.
`0291498` makes each fail. The mutant of the first row was refined afterwards, and rerun only against the protection suite and the misoperation scenarios.

| Mutant | Why it passed |
|---|---|
| A new window when one end opens before the other | The rule's line model opened both ends together, and the window tracker hides a second window. |
| A restarted master does not wait for the lease that it forgot | Only the Spin model needed the wait. |
| Epochs do not follow the clock | The test restarted every node at once, so messages in flight carried the previous epoch. |

A fourth, a missing acknowledgement that a master logs as late, passed too; `b9a4da8` replaced that code and tests it.

Three scenarios were added to the audit: `receive_ring`, `saturated_masters` and `process_bus`. Their trial recordings, and those of older
scenarios, ran on a busy host:

| Finding | In |
|---|---|
| P6: with Sampled Values, a CT that opened 2 ms before a line fault tripped the healthy bus | The product; `b2f46e0` fixes it |
| When the masters' snapshots straddled a handover, `wabp status` showed no holder and `wabp handover` failed | The product; `11b68b7` fetches them again |
| A false P5: a pause of 2 s held a command in its system call, and the audit searched only 0.6 s back for its grants | The audit |
| A query of a stopped master failed while the testbed replaced its log | The audit, which now accepts that for 0.5 s |
| No status was requested between a disk alarm and the limit of 1.2 s | The audit, which now polls more often and keeps the limit |
| Three runs never became protected: both masters saw a clock step at the same instants, every 101 ms for over 2 minutes | Apparently the host. The launcher now warns of it |

## Fourth review of the checker

Every change since `be70d78` (release 0.3.0) to the checker, the failure sweep's labels and existing tests.

| Commit | Change | Verdict |
|---|---|---|
| `272a75d` | The sweep compares a bus trip with an ordinary fault as if no instrument failed or recovered after the trip | Sound, because no rule can foresee that. Not as strict: it relabels three trips, so only the sum of all healthy trips is comparable. |
| `b9a4da8` | `late` needs a target's unbroken log | Its changed tests are as strict. The audit now accepts `unconfirmed` after a crash, and rejects a false `late`. |
| `ee439e8` | A false `late` is a violation | Stricter. |
| `ee439e8` | A new `miss_cause`: the holder's round trip leaves no time for an exclusive handover | Not as strict, but sound. The first version was rejected, because it used the witnesses that the product had chosen and the worst jitter. It now uses the nearest substations, without jitter. |
| `bed05ef` | Two of a new dependability test's four cases are removed | Not as strict. Accepted as the cost of a fix for healthy trips. |
| `e0818d1` | Case 2050471 is removed from a security test | Rejected: it tripped a healthy bus again. `a8ad54d` fixes the rule and restores the case. |
| `d382ae7` | A time that a clock's correction skipped no longer maps to a later true time | Sound. The P2 of campaign seed 9003070 was the checker's error: the refused interval ended 397 ms before the tripped window. |

The other changes to tests add cases or follow a changed interface. The last commit reviewed is `e5c54fe`.

## Eighth pass

All 18 scenarios were recorded once at `e5c54fe`, in 6.3 minutes on an otherwise idle 32-core VM. Every run was valid, no check found a
violation, and the script's exit status was 0.

| Scenarios | Datagrams | Answers | Faults | On time | Late | Refused or inhibited | Mutations caught |
|---|---|---|---|---|---|---|---|
| All 18 | 13,669,418 | 4,570 | 1,657 | 1,445 | 34 | 178 | all 506 |
| Of those, `full_area` | 1,118,333 | 142 | 120 | 111 | 8 | 1 | all 28 |
| Of those, `receive_ring` | 638,468 | 181 | 88 | 73 | 8 | 7 | all 25 |
| Of those, `saturated_masters` | 709,173 | 158 | 104 | 64 | 4 | 36 | all 28 |
| Of those, `process_bus` | 825,056 | 317 | 87 | 80 | 1 | 6 | all 27 |

The saturated masters shed 129,870 datagrams. Dense pauses saturate them, not a larger area. Four refusals have no
`miss_cause` and were not traced: a bus fault in `process_bus`, and three faults (`window_closed`) shortly after a long pause or saturation of every running master.

## Promises that the audit does not check

| Promise | Why not |
|---|---|
| P4's 15 ms whenever a master is reachable, and every other figure of speed or memory | The capture overloads the host. It checks only that lateness is reported. |
| The deadline starts at the first sufficient frame; a substation reruns the rule and verifies each MAC; forged, replayed and stale datagrams are dropped | It neither evaluates the rule nor sends datagrams. It checks the deadline against the executed tick. |
| Dead witnesses are replaced within 1 s; a planned handover has no gap | Only their effect on P5 is checked. |
| A refusal names the right reason and substations | Only that a refusal exists. |
| Frame rates, DSCP classes and the limit on held frames | Not decoded. |
| The other alarms in `wabp status`; the frames and rule values of `wabp explain`; COMTRADE exports, other metrics, the live page, HTTP tokens | Not queried or not compared. |
| Trip delays; replacement of keys and settings in a storm; COMTRADE equipment; several machines | No scenario. |

## Open after the third pass

- A kill mid-decision was late in 3 of 48 simulations of 8 to 24 substations, against 1 in the first pass, and once in
  `case10ba`. On 40 further seeds it was late twice with 12 substations, and never with 24 or 120.
- A reclose onto a fault within 20 ms is refused. So was one onto a bus fault with a stuck breaker and a saturated CT,
  which the first pass had on time.
- [promises.md](../docs/internals/promises.md#assumptions-about-faults-and-instruments) excludes three cases from P2, four from P4 and
  four from P6. The original requirements make P2 unconditional and let P6 tolerate any one failed instrument, so most
  of these are gaps against them. The audit's scenarios did not exercise them.

## Fifth review of the checker

Every removed or changed line since `080f8a4` (release 0.4.0) in the checker, the tests, the mutants and the scenarios, and each commit
that changed an assertion of a test that is new since then. No line of `scenarios/` or of an existing mutant was removed.

| Change to the checker | Verdict |
|---|---|
| P6 loses its exemptions for clocks and for two failed instruments | Stricter. A healthy trip passes in no case; after a trip signal that the testbed delayed, the run is invalid as before. |
| P2 | Unchanged. A gap does not bind a master as an outage refusal did, but it tells the operator nothing that a trip could contradict. |
| P4: a gap stands in for an outage refusal | As strict. Each accepted case matches a refusal that 0.4.0 wrote and accepted, and now also needs an injected cause. As before, one end's long pause that begins up to 21 ms after inception accounts for a fault that the other end saw. |
| A neighbor whose breaker is open throughout is no observer | Not as strict, but sound: its CT carries none of the fault's current. |
| P3 ignores the coverage entries of a corrupt log | Sound. Keeping them would vouch for lost entries, and no entry type of 0.4.0 is affected. |
| An inhibition at one end no longer hides a miss at another; a late fault takes no refusal's reason | Stricter, and the same outcome. |
| `4c21849` converts each stated evidence time by itself | Sound. It rules out only a reading from before the tick was measured. |
| Causes of refusals and gaps, epochs, P7, identity | New. They leave two things to other checks: a run without any coverage entry passes, and a real run's orders are judged only if the scenario gave some. |

| Change to a test | Verdict |
|---|---|
| The tests of outage refusals become `coverage_test.cpp` | As strict: the same failures, and both ends of the gap are bounded. |
| CT tests and regression scenarios run with one core and with two | Stricter, except in the next row. |
| `FailureSweepTest` with two cores | Too wide: it inherited the allowance of 3 indistinguishable healthy trips, and its seeds ignored that class. It has none in the 3,000 cases. |
| Saturation follows a magnetizing curve, a CT failure multiplies the waveform, and every DC offset ends when any breaker opens | Not comparable. The limits and seeds are the same, but a seed no longer reproduces the case that it was kept for. Three seeds failed on the new model, so it is harder in places. An opening used to start an offset, so `CtThatOpensWithItsBreakerTripsNoBus` is easier. |
| `BusFaultsTripOnPhasorsFromWaveforms` runs without sample noise for one core | As strict, because it had no noise. With noise it fails: 10 of 49 bus faults are missed. |
| `ClockMonitorTest` runs as a master; the test of a wrong clock at the start uses a shorter path | Not as strict for substations, which now trust a small drift by design. The alignment tests and P6 without an exemption replace that. |
| `b8a6fc3` deletes `SteppedClocks.ProtectAgainAfterTheRepeatedSecond` | Weaker, and not listed. Its scenario returned without the demand of 16 faults on time. |
| `0f82b0a` replaces "trips within four ticks" by "the gate is open from the second tick, and the line trips" | Weaker about the trip's time, and not listed. |
| `c1e797e` lets an added substation change 13 nodes' files, not 10 | Weaker, and not listed. The target is 10, so that placement misses it. |
| The transient test marks a cycle invalid after a clock step of over 0.75 ms, which removed 5 healthy trips in 40 cases | Sound. The review sent 18 steps from -20 to 10 ms through `SampledValuesSource`. After each of over 0.75 ms, the first 24 ticks or more were invalid. |
| `ct_reverses_at_bus_fault` expects a refusal instead of a trip | Accepted: the case demands only that the healthy line stays in. |
| The negative control of `LineEventTest` uses a reactor of 3 pu, not 1 pu | Sound: it is the reactor of the assertion that it controls. |
| `ADecidedFaultGetsNoSecondWindowAfterAnInterruption` expects no refusal | Its final assertion is unchanged, but nothing shows any longer that the interruption took effect. |
| `OperatorTest` drops warnings before it parses an answer; the live page's test no longer blocks other hosts' names | Slightly weaker, and not listed. Neither is a fault test. |
| Snapshots, COMTRADE rates, frame packing, layering, `FaultyMasterTest`, `GridSimulatorTest`, `PlanCommand` | As strict, or they follow a changed interface. |

## Ninth pass

The script now decodes wire version 2, excuses no clock drift, and checks P7's commands, rising epochs and gaps. Three scenarios were
added: `orders_in_partitions`, `wrong_boot_clocks` and `one_core`; the others now have two CT cores. Trial recordings of all but
`full_area` at `14de95c` raised three alarms. All were the audit's errors, and it was corrected after them.

| Alarm | Cause |
|---|---|
| 9 executed trips were `unconfirmed` | A lone master and one end both lost their disks, so no log had the proof. The audit had allowed that only if both masters' disks were replaced at once. |
| No `clock_fault` for a substation that was an hour ahead | The masters drop its heartbeats, and raise `datagrams_rejected` as the runbook says. The audit now demands that alarm. |
| No gap for pauses of 200 and 300 ms | The substations sent the frames of their buffered measurements afterwards. The audit now takes an outage from the captured frames. |

All 21 scenarios were then recorded once at `e904d56`, in 7 minutes on a 32-core VM that other builds and tests shared. Every run was valid,
and the script found no violation. The product's checker lists only the 16 planned exits of `replacements`. The decoder first failed on
a field that had grown since the trials; the same recordings were checked after its correction.

| Scenarios | Datagrams | Answers | Faults | On time | Late | Refused or inhibited | Mutations caught |
|---|---|---|---|---|---|---|---|
| All 21 | 16,124,765 | 5,276 | 2,056 | 1,801 | 43 | 212 | all 671 |
| Of those, `full_area` | 1,081,122 | 134 | 120 | 111 | 8 | 1 | all 32 |

The audit changes no grid, so it tests P7's identity only across lost disks. It does not see when a master answered an order, only when
the client ended.

After the last changes to the fault rule, the 10 scenarios with failed instruments, drift, wrong boot clocks, targeted or partitioned orders,
crashes and area outages were recorded again at `566de52`: 1,041 faults, every run valid, no violation. The review of changed tests ends
at that commit, where its findings marked weaker or too wide were still open.

## Tenth pass

All 21 scenarios were recorded once at `869c1f1`, on a shared 32-core VM, after the decoder was extended for `breaker_digest`. Every run was
valid, and every mutation was caught. Of 2,056 faults, 1,803 were on time, 48 late and 205 refused or inhibited. The script found no violation
of P1 to P7. The product's checker lists only the 16 planned exits of `replacements`. No scenario changes the grid, so no digest differed.

`targeted_orders` failed the check of orders, and was not recorded again. `wabp test-trip`, started at 257 ms, passed 47 of 48 paths; one path of
the primary had `stale_epoch`. The standby took over at 283 ms (`holder_silent`), although no failure had been injected. Open: a handover
during a trip test fails a sound path. The audit's check is unchanged.

## Sixth review of the checker

The changes from `34b09ce` to `869c1f1`. Those marked weaker were open at that commit.

| Change | Verdict |
|---|---|
| P2 and P3 compare whole breaker sets; P1's removed terminals; damaged catalogs; `have_all_reporters_failed` | Stricter. |
| A gap's logging delay counts only its own area's faults | Weaker with several areas, the same with one. It is right for an undisturbed area. But a fault in another area can disturb this one, whose masters must then log each second. Faults on zones that end at this area's substations should count too. |
| A frame delivered over 30 ms before its tick was measured starts no deadline | As strict. It cannot be that measurement, and a test shows that the second delivery binds. |
| The failure sweep freezes instruments at a branch's trip too, and also compares with an unsaturated ordinary fault | Weaker: seeds 600540551 and 605140594 change from `healthy_branch_trip` to `indistinguishable_trip` on the same product. Both fit P6's exclusion. The second differs from an ordinary fault 11 ms after its trip, which the former comparison counted as premature. |
| `emt.instrument_failures` injects 450 failures, not 400 | Weaker: they are divided among 26 cases, not 21, so each has 18, not 20, and 42 former injections are gone. A count of 520 restores them, and passes. |
| `emt.one_core` omits the seeds from 9000 | As strict: the same cases and limit. |
| A temporary fault's path opens a cycle after `extinction_s` at the latest | Sound. Of 34 reclosures of lines with reactors, the former model kept 11 faults conducting. The 5 that tripped carried 1.1 to 17.3 kA; the others, under 0.5 kA. The present model has under 0.1 mA, and no healthy trip with one core or two. |
