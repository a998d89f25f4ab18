# One master is alive, and the fault is still not tripped

**Found by** the project's own simulations, up to release 0.7.0. Each such fault is reported late or refused.

**Open.** The tests are expected failures of the suite `simulation`, and assert that no promise is violated.

| Symptom | Cause | Test |
|---|---|---|
| A lone master that reaches under half of its substations trips nothing, nor does a standby with half | [It has no majority](lone-master-without-majority.md), and only one side can win the [tie-break](../tie-break.md) | `KnownLateTrips.LoneMasterReachesHalfOfItsSubstations`, `LoneMasterReturnsBeforeMostSubstations` |
| A substation's plain restart leaves its zones unprotected for 0.2 s | The new process has no measurements and no orders yet | `KnownLateTrips.FaultDuringASubstationsRestart` |
| Trips are late if both hosts stall, the holder stalls as its standby fails, or most witnesses are cut off | No master has exclusive authority until a grant or a replacement | `KnownLateTrips.BothHostsStallRepeatedly`, `HolderStallsAsItsStandbyFails`, `WitnessesAreCutOffDuringADecision`, `WitnessesAreCutOffFromSeparatedMasters` |
| A new holder or a restarted master refuses a fault | It lacks frames that its peer had, and cannot exclude the peer's refusal. The peer's records would not help: in both tests the peer is cut off, and what is unknown is its refusal or command | `NewHolder.DecidesBeforeThePeersFirstNotice`, `KnownMisses.RestartedMasterRefusesAWindowFromBeforeItsStart` |
| A fault in repeated clock time is refused | Its window may have been refused in the original time | `SteppedClocks.RefuseNoFaultOnceALargeStepIsTrusted` |
| A late substation follows no handover once the original witnesses and their first replacement are down | It has no keys for the later witnesses, so it cannot verify their grants | `RemainingLimits.LateSubstationFollowsAHandoverAfterMostWitnessesWereReplaced` |
