# Review of the changed tests before 0.8.0

By an independent reviewer (a model) that wrote none of the changes. It read the changes to existing tests, the checker, the audit and `tools/mutants.toml` since commit 5b6d68d6, including work that had not yet been merged.
It compiled and ran nothing, so each case below follows from the code and was not reproduced. The authors were told of each; the last section lists some of the repairs.

## Weakened

| Change | What it lets through | Smallest repair |
|---|---|---|
| `continues_earlier_term` in `check_epochs.cpp` | After a backward step, a master claims its former, lower epoch again. Its reading precedes the peer's claim, so the rule accepts it, although epochs must rise across such a step | Require the same `count_backward_steps()` at both claims of that epoch, and plant the case |
| `LogSummaryTest.MasterFindsTheBlockOfItsKeyAfterItsStart` | It asserts that the replay is complete before the master has the only block that it can verify. The former test had that block in the initial replay | End the replay after the search, or inhibit the searched settings meanwhile |
| `find_times_of_crashed_master` in `check_coverage.cpp` | The surviving master must lack frames only at the gap's start, so up to 0.5 s is excused although it had them again. The documents say 0.4 s | Intersect with its `missing_frames` windows, and use 400 ms. The remaining gap needs an expected-failure test |
| `is_of_other_fault` in `check_deadlines.cpp` | It does not check for a second fault. One decision that is sent again after a backward step of 1.05 s leaves its window's stated deadlines unchecked | Require two demands of that window |
| `forget_line` in the revision oracle | One added line stands for every removed line with its ends. After a double circuit has become one line, a later line in the second bay may lack its block | Forget one removed line for each added one |
| `moved_zones` in the audit's `rollout_client.py` | The list now comes from the planner's ownership ids. A zone that changes its area without one escapes the checks of moved zones | Use the former condition or the new one |
| `RecloseSaturationTest.OffsetTripsNoNeighboringLine`, seed 100616 | The expected failure demanded a trip within 10 ms. It takes 10.9 ms, and passes because the limit became 12 ms | Keep the new assertion, and keep 10 ms as an expected failure |
| `ReleasedFilesTest.QueriesGiveTheReleasedAnswers` | For a refusal, only the terminals, directions and `since_ms` of the frames and a lower bound on the largest current remain. A wrong scale, phase or flag passes | Compare with the new values exactly |
| `capacity_exceeded` in the audit's `LASTING_ALARMS` | The alarm is new, and is accepted at any time, even in a run without a failure | Require a failure within the alarm's hold time |
| The audit's `has_slow_second_route`, from 0.5 to 2 s | Failures begin at 0.3 s, so an early cut excuses a stuck `network_b_failed` for the whole run, if paths exceed 7.5 ms. It is still stricter than in 0.7.0 | Count only statuses before the first failure |

## A new check that excuses too much

`RecoveryCheck` replaces no check. But one lasting failure of an instrument or a DC supply makes it skip every zone of every area, and one former CT failure excuses `bad_measurement` at every node.
It accepts `operator_block` and `shadow_mode` without an order, and the verdict `rule_not_satisfied` for any zone. Each exemption should be limited to the affected substations or zones.

## As strict

| Change | Why |
|---|---|
| `find_open_end_fault_terminal` | It needs exactly one bounding terminal, whose breaker was open. The stage's breakers and timer are checked, and a trip of the open breaker makes the stage due. It lacks a planted test, and the first stage's demand should shrink only if that stage exists |
| A witness's grants between backward steps, and `is_repeated_time` | Claims are still compared in true time |
| `is_too_far_ahead`, and the epoch lead after a forward step | Both need an injected offset at which the product behaves so by design. A small drift now excuses less |
| `LostTripSignal.TripsNoBreakerFailureStageOfASoundBreaker` | The former driver was wrong. `GooseTripTest` covers the real retransmissions, and six lost frames must start the stage |
| `ConsecutiveFaults.MastersThatLoseDifferentFramesGiveTheSecondFaultOneWindow` | Seed 1 still runs, the decisions must be equal in every run, and one run must have different evidence |
| `PeerGrantsInASmallArea.ProtectWhileNoWitnessCanBeReplaced` | It waits 100 ms after a restart, which is a change of timing. That is the [recorded cost of a fix](bugs/stale-command-executed-after-a-backward-step.md), and below the 0.2 s that a restart may cost. `EpochProofs.ServeARestartedSubstationOnceAMasterKnowsItsProcess` bounds it |
| The proof tests that name no process | They still test the grants |
| `KnownLateTrips.LoneMasterReachesHalfOfItsSubstations` | Same limit and seed, now for the loss of either master |
| `TripOutputFailureTimer.StartsWithARetransmissionThatPrecedesTheDeadline` | It also rejects a stage after a late recovery, and `UnsentTripTest` checks the real driver's report |
| The tests of snapshots and `LargeStation` | The removed assertions were on deleted functions, and the bound is the same at more terminals |
| `BlockOfABreakerWithANewIdOutlastsAnAbort`, `BusAppliesThePickupOfTheMasters`, `HandoverTogglesNoZoneButALostHolderDoes` | Their expectations are as exact |
| The other rules of the checker and the audit, and the two mutants | Exemptions became narrower, and the mutants follow moved code |
| The other expected failures that became ordinary tests | Each asserts its former target |

## Repairs

By the author of the checker's rules for wrong clocks. The reviewer has not read them.

| Rule | Repair | Test |
|---|---|---|
| `continues_earlier_term` | The master's clock must have had no backward step since its last claim of that epoch | `ClaimTimes.TermDoesNotContinueAcrossABackwardStep` |
| `is_of_other_fault` | The window must have two separate demands | `RepeatedTick.OnlyASecondFaultExcusesTheDeadlinesOfAWindow` |
| `find_open_end_fault_terminal` | Unchanged, but it now has a planted test | `BreakerSetTest.OnlyAnOpenBreakerLeavesTheOthersToItsFailureStage` |
| `RecoveryCheck` | `operator_block` and `shadow_mode` each need such an order in the scenario. Its other exemptions are as wide as before | No planted test |
| `capacity_exceeded` in the audit | It needs a failure in the preceding 60 s | `test_failure_explains_an_overflow_only_for_60_seconds` |
| `forget_line` | Each added line stands for one removed line with its ends | No planted test. Seeds 31146, 32258, 32259 and 33083 pass with `--sequences 1 --revisions 6` |

`RecoveryCheck` also has one new exemption. The bus zone of a double busbar answers dry runs with `position_unproven`, by design, while a coupler is closed whose CT has one core.
The check reads the coupler's position and cores from the simulator (`RecoveryCheck.AcceptsUnprovenPositionsAtAClosedCouplerWithOneCore`).

The search for a replaced key's orders [was undone](log-summary.md). The seed's 10 ms are an expected failure again, the released refusals' values are pinned, and the audit's moved zones and second route are narrowed as proposed.
`find_times_of_crashed_master` is not yet narrowed, and the gap that it excuses has no expected-failure test.
