# Review of the tests and checker rules that changed after 0.5.0

Independent reviewers (models) read the diffs: a selection up to 3ea6a81, and every changed test and checker rule from there to 2cbbd1d.

## Fault rule
- Repaired: several one-core expected failures accepted silence or held the only check against a healthy trip, most were edited
  in place, a weaker test replaced `RefusesALineFault{While,Once}ItsBus...`, and the bound of 2 trips per missed bus
  fault was deleted. Each old test has its assertions again, inside the expected failure. A test beside it demands
  that nothing trips, and the exact list of refusals with their windows and reasons. A second reviewer checked the repair.
- Repaired: `OneStuckPoleIsOneFailure` accepted silence with one core. `WeakStuckPoleIsRefusedOnlyWithOneCore` demands the refusal.
- The tests that [pass again](one-core-bus-faults-refused.md) have lost their mark and the test of their refusal.
- Restored: the cases 111001289 and 111016696, which pass with two cores and are expected failures with one.
  `emt.one_core_default_limit` is an expected failure beside the limit of 43.75%.
- Accepted: the sweep, workload, regression and shipped-scenario changes, and `emt.one_core_default_limit`. Their safety
  assertions also run outside the expected failure.
- Accepted: `FaultsTripOnceTheyHaveOutlastedTheSkewBound` keeps its 8 ms as an expected failure. The test beside it has the same assertions, with 14 ms for the unloaded line.
- Accepted: case 111002749 is an expected failure with one core. `ConstantBusFaultWithAHiddenOnsetIsTrippedOrRefused` demands its report, and no healthy trip.
- Accepted: a status lists a one-core bus as unprotected only if its ordinary faults are refused. Two tests demand that listing.
- Accepted: the transient test gives a gradual fault its rise time too, and accepts its refusal, but no miss. No earlier case has a rise time.

## Authority, orders and network
- Repaired: `TestArea::is_superseded` ignored a grantee's staged decision under an old epoch, even after the granter had regained authority. It now does so only while
  the grantee has the latest epoch. Without that remainder, 2 of 40 seeds fail: a substation that has not yet seen a master's new epoch still holds its old one. That is no second holder.
- Accepted: the planner's prediction is compared with a kill of `scope = "host"`, which is what a kill was before the watchdog. Each filter of the simulation's host-scope tests matches a test.
- Accepted: two tests no longer expect an error, for a block of a zone that awaits its rollout and for an unresolved peer. Each now demands the working behavior.
- Stricter: the former expected failures that now pass, and the 1.1 s of `CorrectedClocks`. The catalog tests only gained cases.

## Checker
- Accepted: a peer grant adds to a tenure only for a later epoch of the other master, and ends the granter's epochs at its start. Doctored records must fail for each of these rules.
- Accepted: a terminal behind an open breaker owes no report, provided another terminal's substation and both masters
  failed. A fault between an open breaker and its CT is excused too, although that CT may carry its current.
- Accepted: both ends of a claim use one offset plus drift. This assumes that a clock step ends a claim.
- [Repaired](bugs/checker-counted-a-failed-trip-on-time.md): `trip_output_failed` and `interrupted` counted as on time.
- Accepted: `feed_stall` excuses a gap only in a run that is invalid.
- Accepted: a missing catalog is excused only after an injected disk fault, and at the end only if no log holds it.
- Removed: the further excuse for a gap after a backward clock step. Only the excuses of 0.5.0 remain, whose substations were silent after steps of up to 2 s.
- Stricter: lost witnesses are no cause of a miss once connected masters have both lacked them for 30 ms.

## Elastic clock
- Repaired: a computation or wait in the decision thread failed no real-process test, because the clock is held.
  `NeitherBlocksNorExceedsItsCpuTimeLimitDuringFaults` limits each iteration's CPU time and voluntary context switches. It failed with 5 ms of computation in a
  master's decision or a substation's trip, and with a sleep of 0.3 ms in the decision. It passed three times on two loaded cores with stalls of 0.5 s.
  It finds only what recurs with a line fault.
- Weaker: no test runs `wabp run` on the host's clock, and the demo's latencies are not real-time figures.
- Weaker: `HungMastersDelayNoOtherAreaForTenViewers` compares the times in the data, not the times of display.
- Stricter: `tools/sanitize.sh` rejects an invalid run.

## Audit
`tools/audit_run.py` could not decode the bids and grants of wire version 3. It now does, checks both incomplete verdicts as executions, and checks that no master uses
authority that it granted to its peer. All scenarios but `full_area` then passed on real processes, 5 at 7ca45cc and 16 at 01a2875, and each altered value was caught.
Four passed again with the watchdog. No scenario injects a failed trip output.

## Mutation check
All 59 mutants ran, 45 at 7ca45cc and the rest at 1a690b0. One no longer matched the source. Three survived, because a fix had made their test pass without the removed rule. All are now detected.

| Mutant | Masked by | Detected by |
|---|---|---|
| `single_holder_report` | A peer grant | `ThatReportsAHolderDoesNotPreventTheReplacementWithoutAPeerGrant` |
| `late_substation_witnesses` | The watchdog | The same scenario with a failure of the whole host |
| `backward_step_discards_trips` | Ticks now repeat after a step of 1.5 s | `leap_second_after_a_trip`, with a step of 1 s |

## The reviewer's own changes
A second reviewer (a model) read them. The outcome rule and the audit's rules are stricter.
- Since closed: the audit's self-test skips runs whose peer grants were all undelivered.
- Open: after a peer grant, `TestArea::is_superseded` passes a grantee's staged decision of an old epoch, which 0.5.0 rejected. It does so only while every later epoch is the grantee's too.
  `NeverGiveTwoEpochsWithoutPeerGrants` runs the histories of 0.5.0 with no such exception.

## From 3fb03bd
A further independent reviewer (a model) read every changed test, helper, generator and checker rule. After the repairs below, existing tests have their seeds and workloads,
and each assertion against a healthy trip, silence or lost data still runs outside an expected failure.

| Change | Verdict |
|---|---|
| Five assertions that a one-core bus trips were deleted or inverted | Repaired: they are expected failures in `OneCoreBusTest`, beside the refusal |
| `BayUnitTest.FaultsTripOnceTheyHaveOutlastedTheSkewBound` had moved into a helper | Repaired: it has its former body |
| In `CoreFailureReplayTest`, one test against a healthy trip was deleted and one got another workload | Repaired: both are restored and pass. The new workload has its own test |
| The control of `DeclaredReactorIsSwitchedAndTheLineStaysProtected` demanded a healthy trip, and now a refusal | Accepted. It now also demands that nothing trips |
| Five tests of a one-core bus fault, and `emt.one_core_switching`, became expected failures | Accepted: their companions demand the refusals and no healthy trip |
| The tests of `has_verifiable_infeed` and of the two conditions for listing a one-core bus were deleted; `TripsABoltedBusFault...` now demands a refusal | Accepted: every such bus is listed, and `TripsBoltedAndResistiveBusFaults` keeps the trip as an expected failure |
| One assertion each became an expected failure in `StuckBreakerFails`, `StuckPoleFailsAlthough...`, `FaultCurrentOfAHealthyPole...`, `LineWithoutChargingData...`, `WeakBusFaultTrips` and `OffsetTripsNoNeighboringLine` | Accepted, although edited in place: the other assertions still run, and the refusal or the new delay is demanded |
| The set-up of `UnlinkedFiles` repeats a deletion after `ENOTEMPTY` | Accepted: the same files must exist and are deleted, and any other error fails |
| The checker excuses a missing catalog that was refilled | Accepted: only after an injected disk fault, and in no final log while another holds it |
| A backward clock step excuses no gap; lost witnesses excuse no miss once a peer grant is due; `TestArea::is_superseded`; the audit's self-test uses sent peer grants | Stricter |
| The recorder keeps a delivery through a backward clock step | Accepted: it keeps only what it observed |
| `RecloseNetwork` and `SwitchedPlantTest` gained options | Accepted: the defaults give the former cases |

The reviewer added expected failures for four known issues: a refused balanced fault, a phase shifter's fault at an unverified angle, an isolated master's rejected order, and a block between untagged circuits.
