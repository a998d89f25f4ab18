# Points and status were wrong, with good quality

**Found by** independent testers (models), with an IEC 60870-5-104 client on real processes. [Lockouts of a substation that is cut off](unknown-lockout-read-as-reset.md) have their own file, and
[what one master knows](../status-of-one-master.md) has the options.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A block turned `zone_in_shadow_mode` off, and a zone that awaited a rollout read `zone_blocked` | Both points derived from one `inhibition` | A zone's row has `blocked` and `shadow`. The status and the page list both | `outstation.PointQuality.BlockDoesNotEndShadowMode`, `ZoneThatAwaitsARolloutIsNotBlocked` |
| One zone's shadow mode raised `operator_block` | The status took the alarm `shadow_mode` for the whole area's | The status has a flag for that, and the zone raises `shadow_mode` | `area.MisleadingStatus.ShadowModeOfOneZoneRaisesTheAlarmOfShadowMode` |
| A resumed holder or an isolated standby sent `area_unprotected` while its peer protected | Not knowing a holder counted as knowing that there is none | That needs the report of most substations. Otherwise the state is `unknown`, and its points are invalid | `PointQuality.FirstSampleAfterAPause*`, `IsolatedStandbyKnowsOnlyItsOwnState`; `MisleadingStatus.IsolatedStandby*`, `MasterThatHearsOfNoHolder*` |
| After a pause, every substation read unreachable for one sample | The master's timeouts had expired because it had not run | A point that changes across a pause is invalid until the next sample confirms it. Clients wait for the first sample | `PointQuality.ChangeAcrossAPause*` |
| The holder's points and metrics called zones unprotected that trip through its peer | Only the merged status of both masters credited that detour | The masters exchange each zone's verdict | `MisleadingStatus.HolderCreditsThePathsOfItsPeer`, `NeitherMasterCredits*` |
| `host_loss_on_time` was true on paths of 3 ms to the masters and 9 ms back, where a host loss trips nothing | The round trip was taken as twice the delay from the witnesses | It is the bid's delay plus what the witness allows for its answer, from one function. The clock's uncertainty counts too | `MisleadingStatus.HostLossIsOnTime*` |
| After a cut, `zone_locked_out` was off for one sample, although a breaker had tripped meanwhile. [The audit](../control-room-sweep.md) found it | Frames made the substation reachable before a heartbeat renewed its lockouts | They are unknown without a recent heartbeat | `MisleadingStatus.LockoutsAfterACut*` |
| `no_holder` was raised although there was a holder, and a master with a distrusted clock then sent `area_unprotected`. The audit found it | A substation announced each of its refusals with that alarm, for 200 ms | The heartbeat has a flag for them | `MisleadingStatus.RefusalFromAnOutage*` |
| A breaker-failure zone read protected although its substation's files gave it other breakers | Its hash omits the breakers, so that a far end need not follow a change of the bus | The lists of heartbeats and dry runs add those that each substation verifies: all at the failed breaker's, and elsewhere its own | `MisleadingStatus.BreakerFailureZoneWithOtherBreakers*` |
| A partly blocked trip pulsed only `trip_inhibited`, although breakers opened | One pulse for each outcome | It pulses `tripped` too, and its text line has `executed_substations` | `PointQuality.PartlyBlockedTripPulsesTrippedToo` |

**Cost.** Between the masters, 20 bytes a second for each zone, in existing datagrams. A failure of both masters' paths shows up to 50 ms later, and up to 175 ms later if they also lose each other.

`network_b_failed` was also seen without an injected failure, on paths over 7.5 ms. By the code, that needs a route of the second network that takes longer than the deadline of 15 ms,
as the testbed's detours then do. The alarm is documented for such a route, so this has no test.

The [late trips of zones that read protected](../load-check-of-0.7.0.md), 7 of 2,585 faults, came from random runs on real processes, and were not repeated.
A zone that only a witness's relay reaches is said to read unprotected although it trips. With the standby down and the holder's path to one end cut, it read protected and tripped.
