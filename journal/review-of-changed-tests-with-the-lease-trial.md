# Review of the tests and checker rules that changed with the trial of leases

**Found by:** an independent reviewer (a model), by reading the changes to existing tests, fixtures, the checker, the audit tool, the revision oracle and the scenario generators after `a657e900`. It built nothing and ran no test.

No existing scenario file and no seed changed. Every new test asserts a result. No change accepts a trip under a block or a fault without a report, except in an expected failure that names it.

## Weaker

| Change | Verdict | Smallest repair |
|---|---|---|
| `PointQuality.LockoutDoesNotEndWhenItsSubstationIsCutOff` and `SubstationsAlarmDoesNotEndWhenItIsCutOff` became ordinary tests that require an invalid event | The right result was no event of good quality. A valid "off" beside the invalid event, which is the bug, now passes | Repaired: the point must have no event of good quality |
| `PositionFault.EndFaultOfAShortLineWithoutAnyPositionSparesTheFarEnd` is the remaining expected failure of end faults | It accepts any violations that include its own. Its predecessor accepted exactly the line's two breakers | Repaired: each of its five violations is matched. One is the failure stage that then opens the bus's breakers |
| `StationOrderTest.SingleStoredOrderOnABreakersFailureCoversBothDirections` became an ordinary test | Stricter for the unblock and for shadow mode. But the right result was exactly two blocked zones, and a block of further zones now passes | Repaired: the blocked zones are counted again |
| The expected failure `KnownViolations.WeakFaultOfUnderACycleOnAnOpenEndedLineHasARow` no longer showed its bug, and a test of the decision engine replaced it | The bug stays visible, at every phase of the idle frames. But the first version deleted the campaign's seed, and accepted up to 16 unreported faults of 17 | Repaired: the seed is an ordinary test, and the bound is the measured 4 |
| `DelaySpike.LeaseThatIsTooLongForAHostLossOutlastsLargerSpikes`, itself new, was split when only a burst came to request the longest lease | After five equal spikes of 5 ms, the lease must outlast a cut of 12 ms instead of 22 ms. The 22 ms now need a sixth spike of 12 ms. Accepted as the cost of a fix: the longest lease made a host's loss late under bounded jitter | None. [The fix](bugs/longest-lease-after-plain-jitter.md) records that cost |

## As strict or stricter

| Change | Verdict |
|---|---|
| `CoverageIndex::is_superseded_by_peer` also omits refusals of zones with a trip delay | Accepted. It requires the peer's coverage of the whole delay and of `kDelayedFaultsId`. An omitted refusal reports no fault, so P4 is stricter. `healthy_refusal_count` falls, but no earlier test that requires 0 has a trip delay |
| `miss_stages.cpp` ranks a withheld trip last, and counts a stall on the target's host only with a delay line | Accepted. It changes no outcome, and attributes fewer misses to the testbed |
| The audit's `may_withhold_breaker` requires all of a breaker's zones to lie in the order's area | Stricter. It no longer excuses a tie line's breaker, and both sides have a test |
| The generator of `add_order_before_failover` sequences its draws in clang's order | Accepted. The distributions and the sanitizer's 60 runs are unchanged, and the purpose was to repeat a failure with g++. With g++, it changes the restart times and disks of that episode in `MixedCampaign` and `TwoNetworks.MixedFailuresBreakNoPromise`, whose seeds are consecutive and name no bug |
| `OverlappingFaults.StuckBusBreakerIsReported` reads its scenario from a file | As strict, with the same seed. The reviewer did not generate the former scenario to compare it |
| The revision oracle expects a new bus section to inherit its bus's override, and tracks blocks | Stricter. The old expectation was [a bug](bugs/new-bus-section-lost-an-override.md), and no draw changed. The tracker checks that no block is lost and that a new block binds only its target, but not how far an old one spreads |
| `Lineage.UndeclaredRenameKeepsTheBlockButAnotherLineGetsNone` was split, and a line that is added at a removed line's end now inherits its blocks | Accepted as a [change of design](unmatched-plant.md): the expectation is reversed, and as exact. A line in other substations must still get none |
| The expected failure `ZoneOwner.RevisionFindsABlockOfAStoppedLoopbackMasterThatRanElsewhere` became a test that the block binds the line's replacement | Accepted. The planner still does not refuse, but the block is no longer lost. The edit is now a rerouting, and `Lineage` tests the former rename |
| `HistoryRows.RefusalOfAStandbyIsUnconfirmedWithoutTheHoldersReports` and `BusbarMonitorTest.ZoneLacksPositionsWhileThoseOfSeveralBaysAreUnknown` each reverse one expectation | Accepted. The old ones were the bugs. Each adds the case that still has the old result |
| `HistoryRows.RefusalIsUnconfirmedWhileAnotherAreaMayOwnItsZone` reads a master's status instead of a flag | Stricter |
| `LockoutTest.ReplacementNeitherInterruptsNorShortensIt` counts its times from its start | As strict. It checks at the same 4.5 and 4.8 s, without the time of the replacements |
| `AreaHarness::replace_node` flushes the recorder and the log | Accepted. The daemon does both before it exits, and `kill_node` does neither |
| The `ForeignGrants` fixture tries a release before it reads the epoch | As strict. Without it, the rejections would pass trivially, since grants alone no longer raise the epoch |
| Two `DelaySpike` tests wait 7 and 9 s instead of 170 and 110 s | Stricter |
| `TailEstimatorTest.LastsForFourToEightSecondsAlsoAcrossAClockStep` replaces the test of the halving | As strict for the new estimator, with both bounds and both directions of a step |
| The other expected failures that became ordinary tests, in `FailedBay`, `TieBreakerBlockTest`, `UnloggedTrip`, `RefusalMergedAfterARestart`, `Lineage`, `BoltedFault`, `PositionFault`, `PositionCampaign`, `FalseRefusalCampaign` and `SinglePoleReclose` | Stricter. Each keeps its scenario and seed and requires the right result, and several add cases |
| `PositionFault.LightlyLoadedLineWithOneInfeedTripsBehindABreakerThatWronglyReadsOpen` adds a load of 12 MW that must trip | Stricter. The case of 5 MW is unchanged, and still an expected failure |
| The other new expected failures | Each accepts only its symptom |
| The launcher lets masters with spare cores poll | Accepted. It is off under the elastic clock. A comparison of versions needs the same launcher for both |
| `.ci/run` names the failed steps | As strict. Each failure still sets the exit status |
| `StarLine`, `PositionStatusTest`, `FailureInitiation`, `RecordingSourceTest`, `DecisionBound` and `TwoAreaTest::connect_copy` follow new parameters | As strict, or with further assertions |
