# A restarted master told the control room that a tripped fault was refused

**Found by** independent testers (models).

| Case | Cause | Fix |
|---|---|---|
| The primary restarted during a fault that the standby tripped. It pulsed `fault_refused`, and never corrected that | The feed dropped each merged entry from before the process, but not the process's own refusal of that window | Merged entries of the last 3 s before the start are context: they cause no event, but decide the row of another entry. The query that [verifies a refusal](no-holder-refusal-was-no-event.md) adds those that the previous process had merged |
| After a start with its clock 1 h ahead, a master reported no merged trip for an hour | The feed kept the untrusted time of the start | Each status sample lowers it to the present time minus the process's monotonic age |

Reporting the context as events was rejected, because the previous process may have pulsed those trips. The start is never raised: after a forward step, that would mute the entries from before the step.

A `late` row now gains a substation with each proof, so it is logged again when that list changes. It pulses once.

**Tests.** `EventLog.RestartedMasterReportsTheTripThatOverridesItsRefusal`, `LateTripIsLoggedAgainWithEachProof` and `OutstationServer.MergedTripIsAnEventAfterAStartWithTheClockAhead`.
