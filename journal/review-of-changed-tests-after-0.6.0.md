# Review of the tests and checker rules that changed after 0.6.0

**Problem.** A changed test or checker rule can hide the bug that it was meant to show, and an argument that no design can fix a bug ends the work on it.
Each therefore needs a reviewer who did not write it.

**Method.** The reviewer is a model, and judged by reading the diffs and the code from ca42e91 to 8c51cf6, and the commit "Let the masters' coverage supersede an unconfirmed pickup".
It built and ran nothing, so each run below is derived from the code. The verdicts describe that state, before any correction.

## Arguments that no design can fix a bug

| What | Verdict | Reason or smallest correction |
|---|---|---|
| [A pulse of over 3 ms that an external fault continues](persistence-interlock.md#what-remains) trips its zone | rejected | The argument shows only that one end cannot tell within 13 ms. The far end's later samples do differ from a fault's, and the entry names the design that uses them: always demand a persistent differential, at 5 ms more. That misses the aim from inception, but no promise, since P4 counts from the last required frame. Buses and transformers have no argument at all. Adopt that design and measure it on these pulses, or list the case as an open bug against P6 |
| [The epoch falls](epoch-falls-after-a-shared-wrong-clock.md) once every node that knew it has restarted | rejected | "A disk does not help, because it may be empty" covers only the loss of the disks. A master logs an `EpochEntry` for each tenure, and `EpochFall.FollowsARestartOfEveryNodeAndIsReported` keeps every disk. Design: a starting node reads its highest logged epoch, and reports it as it would from memory. Only lost or old disks, and an unsynced entry, then remain. The test also asserts the fall, and should be an expected failure |
| The same, if only one substation knows the epoch, and it is over 2 s ahead | agreed | The report equals that of a faulty node, which could otherwise end every tenure |
| No stale command executes after such a fall | agreed with a limit | It needs the assumption that no datagram is under way for the size of the step, and the model's negative control shows that. docs/internals/promises.md still says of P1 "None: it holds under any delay"; it must name the assumption. The model has one command and one step size |
| [Clocks that all start behind](bugs/common-clock-error-erased-a-gap.md) hide a gap until their correction | agreed with a limit | It holds if every host rebooted. If one host stayed up while its process was down, its monotonic clock shows the true length of the outage. Design for that part: log the boot id and `CLOCK_BOOTTIME`, and compare them at the start. "Every input" should read "every input after a reboot of all hosts", and the rest is an open bug |
| [A flashover through an open one-core CT](bugs/flashover-through-an-open-ct.md) has no row in its zone | agreed | Both faults are at one electrical node, and in the test the CT opens on an isolated bus, so no earlier reading differs either |
| [Copies of a plan that 0.5.0 revised differently](bugs/diverged-log-blocked-a-parallel-circuit.md) | agreed | The two histories give equal files and need different answers. The changelog has the upgrade step |
| [A small clock error at a master's start](bugs/small-clock-error-at-a-masters-start.md) is trusted | agreed | Timestamps cannot tell it from asymmetry. The new test demands the exact suspected error at every trusted instant, in both directions, and the alarm |

## Rules of the checker

| What | Verdict | Reason or smallest correction |
|---|---|---|
| A superseded `no_holder` refusal of a healthy zone is no violation (`is_superseded_after_loss`) | rejected | The cause is a loss or stall during that window, but the rule accepts every run on real processes, and every simulation with one dropped datagram on that path at any time. It passes an idle real run whose holder confirms no healthy zone, and a simulation with a cut at 1 s and such refusals at 60 s. Demand a drop, or a recorded stall, between the window's start and the refusal. Count what is excused |
| Such a refusal no longer counts as a fault's report | agreed | Stricter, and it matches the queries |
| A healthy breaker-failure stage is a note if an outage held back its trip signal (`is_caused_by_feed_outage`) | rejected | It compares the count of signals with that of late ones, which are also equal at 0. It passes a stage that trips a healthy bus during an outage of the feed although that breaker was never commanded, or was commanded and opened long before. Without a received signal, demand an execution for that breaker within the timer's span. docs/internals/promises.md does not list this exemption |
| Saved marks are not checked against a peer whose disk was lost | rejected | The check ends for the whole run, also for marks long before the loss and after the peer's return. `check_confirmations` does not tie a mark to a confirmation. It passes a master that marks every entry saved while its peer is gone for good. Demand that a marked entry is in a copy of the peer's log, or within a recorded confirmation, or was logged before the end of the unobserved interval |
| Grants, commands and executions may be missing in a lost host's unobserved interval; the outcome `unobserved` | agreed with a limit | It is bounded in time, and `unobserved` is a miss. But one unobserved substation excuses any ungranted claim in that interval, even if the observed witnesses rule out a majority. Count the witnesses that could have granted |
| Real outages count as injected failures; the clock tolerance is per area | agreed | Each outage is recorded and noted. The tolerance is stricter |
| An order from outside the scenario counts as given if a log holds it | agreed with a limit | Stricter for real runs without orders, which were exempt. In the others, the product's log now vouches for itself: a node that logs an unblock that nobody signed, and then trips, passes P7. Verify the signature |
| A substation's refusal counts at both readings of a clock that is off by 1.05 s or more | agreed with a limit | One refusal can then report two faults of its zone that lie the clock's error apart. Let it count for one |
| `config_mismatch` is right while a terminal is removed | agreed | Limited to that reason, zone and interval |
| The earliest copy of a log gives the order of epochs; a displaced frame keeps its delivery time | agreed | Both correct the checker's input, and exempt nothing |
| Confirmations that cannot be judged are counted | agreed | Nothing more is skipped than before |
| `unexplained_differential` is never final, also in the closed-loop harness | agreed | One reason is exempt. Any other refusal of the same fault still conflicts with a trip, and reports count these rows apart |
| An epoch may be ahead of its clock by the masters' backward steps, plus 1 s each | agreed with a limit | It is unchanged without a backward step or drift. A drift of either sign adds 1 s for the rest of the run, so an epoch 0.9 s ahead passes after a drift of 1 ppm. The fall of an epoch is still reported |
| A tenure under a peer grant starts at the epoch less its lead, dated by the first claim or decision | agreed | It never leaves the recorded grant, and starts no later than the first use |
| A repeated clock reading is resolved by the commands' send time | agreed | The deadline is still compared with the delivery of the frames |
| `latency_above_path_ms` excludes the interlock's wait | agreed | The outcome, the latency and the time from inception include it |

## Fault tests

| What | Verdict | Reason or smallest correction |
|---|---|---|
| `GoodClocks.AsymmetryAndQueueingDelayNoFault`: `failure_timeout_ms = 20` in `narrow_paths.toml` | rejected | A timing was changed only because the test failed, with 99 of 100. The timeout is 16 times the default and exceeds the deadline, so the test no longer covers a shipped setting. The weakness is older and the entry says so openly, but the expected failure has no upper bound on the misses. Restore the default, and send grants ahead of frames. Until then, assert there that no clock is distrusted, and make 100 of 100 an expected failure |
| `OneCoreSwitchingTest.LineFaultsInTheSameGrids...`: 12 of 40 seeds instead of 6 of 20 | rejected | The ratio is equal, but the seeds were extended because the first 20 gave 5. The loss is real and small: 191 of 400 against 202. Keep the 20 seeds, assert 5, and state that as the cost of the refusal |
| `LineEventTest.OpenPoleDoesNotTrip...` accepts a refusal with one core | agreed with a limit | The refusal is the intended cost, and must have the right reason and time. But the test now passes if all nine cases are refused. Assert which of them trip |
| `BreakerFailureTest` and the control of `OneCoreLineTest.SpuriousCurrentBesideAnUnmeteredFeeder...` load the line | agreed with a limit | The assertions are unchanged, and the former control is kept as a refusal. It shows that the rule also refuses a bolted radial fault with every pole closed. The README states that cost |
| Seed 31149 of `OneCoreSwitchingTest` stays an expected failure | agreed | The test asserts the second failed instrument |
| `BreakerMonitorTest` expects a refusal in two cases that were silent | agreed | The silence was the bug. The weak current must still confirm no failure |
| `spec/replaced_process.pml` and `tests/authority/test_area.cpp` | agreed with a limit | Three negative controls and a reachability check; the harness gains a frozen process. That an address stays 2 s with one process is a new assumption of P5. docs/internals/authority.md has it, and docs/internals/promises.md does not |
| `SteppedClocks.RefuseTheFaultsOfTheRepeatedSecond...`: exactly 14 of 19 on time, instead of at least 16 | agreed with a limit | Same scenario, and each outcome is fixed by a rule. It is less strict on availability, by two trips that rested on the pairing that was removed |
| `ClockMonitorTest.IsBadWhileUnsynchronized` became three tests of holdover | agreed | They bound it at 60 s, and test its renewal, a step and a contradiction |
| `EpochRegression.*`, `BackwardStep.*`, `CorrectedClocks.*` | agreed | More steps and restarts, and no exemption. For `EpochFall.*`, see above |
| `KnownMisses.FaultIsRefusedOnARadialLineWithAnOpenEnd` runs without loss | agreed | The workload changed to keep a miss visible, not to pass |
| `orders_unknown` is read from the zones; the new columns of the status and the live page | agreed | The same conditions, read where a user sees them. The live page's patterns were not read |
| The replay harnesses count a trip at the signal | agreed with a limit | A round trip of 18 ms is the most favorable for tripping a fault. A command that is still held when a radial replay ends counts as a trip, also for a test that expects one. In tests/replay, a trip's time is that of the evidence, so no limit on it includes the wait; `emt_replay` gives the signal's too. Assert the signal's time in one test at 4 ms |
| `CodecTest`: the largest record and the two largest commands | agreed with a limit | A `static_assert` supports the first. The second rests on a comment about which zones the planner makes |
| `--skip-deployment-check` in two planner tests; exit status 1 without a readable log | agreed | No node runs there, and the check has its own tests |
| `tools/audit/history.py` accepts exit status 1 from `decisions` and `audit` | agreed with a limit | It judges the same answers, but no longer notices status 1 with a readable log |
| The two tests of a stalled grid simulator stop `wabp-sequencer` | agreed | Same timing and assertions. A new test stops the launcher |
| `FeedTest` runs a replica's backlog at once | agreed | The harness follows the deadline that the replica states. No limit changed |
| `MovedZoneTest`, `GainedBreakerTest`, `RolloutTest`, `ZoneOwner` and `ReleasedPlan` replace the tests of the inference | agreed with a limit | `MovedZoneTest` counts trips for four kinds of order, with empty disks and the former area down. The other suites were compared by name only. No directed test is named for a second move that revives a lifted block, which is left to four seeds of the campaign |
| The class `zone_move` has its own oracle | agreed with a limit | It judges orders and status, not P1 to P6. It excuses a trip under an area's block whenever the run has an operator for that zone's block, even one who has lifted nothing. Demand that operator's unblock |

## The promises

In docs/internals/promises.md, P1 to P5 and P7 read as in 0.6.0. P6 gains the conditions on undeclared plant, linear CTs and position inputs, and the definition of a fault by repetition or by 7 ms.
Those are the intended conditions, and the text weakens nothing beyond them.

Three limits are missing from that page: the datagram lifetime for P1, the 2 s of an address for P5, and the checker's exemption from P6 after an outage of the feed.

## Follow-up

Corrected after the review, and not reviewed again: the exemption for a feed outage, the saved marks after a lost log,
`narrow_paths.toml`, the seeds of `OneCoreSwitchingTest`, and `EpochFall` as an expected failure. The pulse that an
external fault continues, the epoch's fall with intact disks and the gap that a boot id would show remain open bugs.

A superseded refusal on real processes now needs a recorded stall in its window, or a drop. A drop at any time of the run still excuses it,
because the record has no drop times. A second review rejected that, and the argument that no design can show a gap for an isolated master's rejected order. It also had the saved marks
after a lost log match confirmations by their prefix. It noted that the exemption for a feed outage passes a trip signal that was never sent: the record holds
only signals that arrived, so it cannot tell those apart. The one refusal that `StormTest.TripsEveryDetectableFaultOnPublicGrids` now allows was not reviewed.
