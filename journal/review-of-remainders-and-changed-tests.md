# Review of the remaining wrong answers, and of the tests that changed with their fixes

**Problem.** An [earlier review](review-of-changed-tests-after-0.6.0.md) rejected several arguments that no design can fix a bug. Their fixes left smaller remainders, with new arguments,
and work on speed waited for those.

**Method.** The reviewer is a model that wrote none of this code. It judged by reading the diffs from 927992c on, so each case below is derived from the code and was not run.
A remainder counts as unfixable only if its inputs equal those of a run in which the same answer is right. The verdicts describe the state before any correction; the last column says what followed.

## Arguments that no design can fix a bug

| What | Verdict | Reason or smallest correction | Then |
|---|---|---|---|
| [The epoch falls](epoch-falls-after-a-shared-wrong-clock.md) once every log that had it is lost, stalled or unsynced | agreed | The area equals one whose clocks never were ahead. Only a disk in each handover would remove the unsynced case, and the fall alone is no wrong answer | |
| No stale command then executes, and no protocol needs a weaker assumption | first part agreed | The proof holds if no datagram is delayed by the size of the step, which P1 states. But a command that echoes a random number of the receiving process would need no such assumption | The claim was corrected; the design was not built |
| [A reboot under a wrong time source](boot-clock-measures-an-outage.md) that is never corrected shortens the gap | agreed | Every input equals that of a shorter outage | |
| The same, corrected during the next reboot | agreed | It equals a longer second outage under right clocks. The dropped design corrects no query before that reboot, and its needless gaps have no bound | |
| The same, corrected by slewing | rejected | A slew does not equal a drift: `CLOCK_MONOTONIC_RAW` is not slewed, and the documented 1,000 ppm are ten times a crystal's error. It is also the usual correction after the boot | Fixed in cf706cc9 for a slew of over 400 ppm while a master runs. The rest is removable by logging the raw clock, and open |
| The earliest boot in a log follows no outage | rejected | Entries of 0.6.0 can precede it, and a reset battery clock sorts a later boot first | Fixed in cf706cc9 |
| [The audit](audit-gap-for-a-silent-master.md) omits an unsynced trip test while both masters are cut from the witnesses | rejected | The test ran, and the witnesses have it. Keep the gap until their logs are merged | Fixed in 90b5db06 |
| It omits a confirmed block and its unblock that were both unsynced | rejected | Over two thirds of the substations have both in their logs, and only a filter kept them from the masters | A gap since cf706cc9 |
| It omits a rejection that reached no disk and no other node | agreed with a limit | No log can show it. But the client had been answered. If the answer follows the sync, the lost order equals one that never arrived | The answer waits, or says so, since cf706cc9 |
| A restored backup with every coverage entry that the peer merged looks intact | agreed | A snapshot of the disk equals the disk after a crash at that instant | |
| [An end that falls silent](far-end-confirmation.md) within 8 ms of the inception withholds the other end's trip | agreed | Until then its samples equal those of a pulse. The fault is reported late | |

## Rules of the checker

| What | Verdict | Reason or smallest correction |
|---|---|---|
| A master's refused window in time that all its clocks skipped starts at the step | agreed | It needs that step at the master and at every terminal of the zone, and the refusal still conflicts with a later trip |
| A repeated clock reading is resolved by the first evidence tick | agreed | The deadline counts from that evidence. Without a backward step nothing changes |
| A saved mark after a lost log needs a confirmation of the same log | agreed | Stricter |
| A superseded refusal needs a disruption between its window's start and the refusal | agreed with a limit | It is the correction that the earlier review asked for, and each use is counted. On one machine any stall in that span still excuses it |
| Necessary breakers come from the node-breaker model; a reported outcome's targets from the logged decision | agreed | The decision vouches for its targets, but two new rules compare its breakers with the model in both directions |
| A target may answer `isolated` | agreed | It sends no trip, so the fault is still late if its breaker was necessary |
| A tick's delivery is that of the substation's last record in the window's zone | agreed | The deadline needs only those records, so its origin can only become earlier |
| Outside orders are indexed by time and area | agreed | It corrects the checker's input, and exempts nothing. It has no test |

## Tests

| What | Verdict | Reason or smallest correction |
|---|---|---|
| A simulated host that boots with a wrong clock reports an unsynchronized kernel | agreed | That value feeds only the coverage and a warning, not the trust in the clock, so no test of protection became easier. Campaigns now reach the remainder only by a step just after a boot |
| `UncorrectedClocksThatResumeInsideAnOutageKeepItsGap` names the scope `process` | agreed | That was the default. The expected failure became an assertion, and the host scope has its own tests |
| `EpochFall.FollowsARestartOfEveryNodeAndIsReported` became two tests | agreed | One demands no violation for six mixes of disks, the other exactly one fall |
| `OrderCoverageTest.CutAndLaterLossOfOneMasterLeaveNoGap` and `RejectedOrder.SurvivesTheDiskOfAnIsolatedMaster` were replaced | agreed | The first asserted a rejected rule, and its successor bounds the gap at both ends. The second demanded a listing that no log can give |
| `narrow_paths`, the gradual fault behind one core, the long pulse and the one-core storm lost their expected failures | agreed | Stricter |
| `lost_acknowledgements.toml` cuts an end only from the masters | rejected | The workload was narrowed because the test failed. The cost is real, so keep the former cut as a case that asserts its outcome. The assumption of P4 must name the path between a line's ends. 85512b65 added a test of the silent end, and the assumption |
| The fix of four healthy trips in 1,600 pulses (5a21a442) has no test | rejected | Add those pulses as regression cases, as 85512b65 did |
| Tests that refused `breakers.csv` and the column `admin_address` use other input | agreed | Both are now supported, and the remaining refusals are asserted |
| `Handover.CrashDuringDecisionReleasesTheStagedCopy` allows a gap of 7.5 instead of 7 ms | agreed | With every second grant, the former holder's lease ends earlier. The trip's limit is unchanged, and the new epoch's start is now bounded |
| `DelaySpike`: the second crash follows the spikes by 110 s instead of at once | agreed with a limit | It is weaker, and so is the product: a lease now falls over minutes. That is the design's cost, and the README now states it |
| `RandomFailures` waited up to 300 s for the status to predict a timely trip | rejected | The product chose its own wait, so a lease that stayed long on every seed passed. Since 10c116e7 only one seed waits, for a fixed 90 s. That is still a changed timing, for the cost above |
| `EndMonitorTest.BreakerFailureOmitsTheFarEnd...` went with its mechanism | agreed with a limit | No simulation reached the verdict `isolated` that replaced it. d6f1f01a added one, with the exact breakers |
| `FrameUrgency` survives the loss of one copy instead of three | agreed with a limit | Frames near a fault now go twice by design, and the test is as exact as before. Its neighbor no longer demands the repetition of a tick that fills several datagrams |
| The tests of packed and split frames went with that format | agreed | `RecordBlockTest` covers the blocks |
| `KnownMisses.StormOnLowBandwidthPaths...` became an assertion, failed for 1 of 160 faults, and is an expected failure again that also counts handovers | agreed with a limit | It was one in 0.6.0 too. But its loop now ends at the first handover, so later seeds may not run, and nothing bounds the late trips. Run all eight, and allow at most 2 |
| `StationSolver.MixedLayouts...` balances each busbar instead of the whole zone | agreed from its description | The tolerances are unchanged. The diff was not read |

`BayFault` has expected failures in which one wrong disconnector position omits a breaker or trips one too many. They are open bugs, not proven limits: for the surplus trip,
[the entry](zones-with-several-breakers-at-an-end.md#what-remains) itself names a design that would separate most cases.
