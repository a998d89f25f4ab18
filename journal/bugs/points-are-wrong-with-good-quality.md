# Points and status are wrong, with good quality

**Found by** independent testers (models), with an IEC 60870-5-104 client on real processes.

**Open,** but for [lockouts and alarms of a substation that is cut off](unknown-lockout-read-as-reset.md).

| Symptom | Cause | Test (expected failure) |
|---|---|---|
| A block turns `zone_in_shadow_mode` off | Both points derive from one `inhibition`, in which a block hides shadow mode | `outstation.PointQuality.BlockDoesNotEndShadowMode` |
| One zone's shadow mode raises `operator_block` | The order table raises that alarm for each order below an area's | `area.MisleadingStatus.ShadowModeOfOneZoneRaisesTheAlarmOfShadowMode` |
| A resumed holder sends `area_unprotected` while its peer protects | The pause uses up the tolerance for a sample without a holder | `outstation.PointQuality.FirstSampleAfterAPauseDoesNotReportTheAreaUnprotected` |
| The holder's points and metrics call zones unprotected that trip through its peer | Only the merged status of both masters credits that detour | `area.MisleadingStatus.HolderCreditsThePathsOfItsPeer` |
| `host_loss_on_time` is true on paths of 3 ms to the masters and 9 ms back, where a host loss trips nothing | The round trip is taken as twice the delay from the witnesses | `area.MisleadingStatus.HostLossIsOnTimeOnAsymmetricPathsIfTheStatusSaysSo` |
| A breaker-failure zone reads protected although its substation's files give it other breakers | The zone's hash omits its breakers, so the dry run does not compare them | `area.MisleadingStatus.BreakerFailureZoneWithOtherBreakersAtItsSubstationReadsUnprotected` |

`network_b_failed` was also seen without an injected failure, on paths over 7.5 ms. By the code, that needs a route of the second network that takes longer than the deadline of 15 ms,
as the testbed's detours then do. The alarm is documented for such a route, so this has no test.

The [late trips of zones that read protected](../load-check-of-0.7.0.md), 7 of 2,585 faults, came from random runs on real processes, and were not repeated.
A zone that only a witness's relay reaches is said to read unprotected although it trips. With the standby down and the holder's path to one end cut, it read protected and tripped.
