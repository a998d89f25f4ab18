# An unknown lockout read as reset

- **Found by:** an independent tester (a model), on real processes.
- **Symptoms:** After a substation's restart the masters logged `lockout cleared`, and the status omitted the lockout for up to 2 s. When a substation was cut off, `zone_locked_out` and the points of its alarms went off with good quality.
- **Cause:** Neither the heartbeat nor a point could say that a state is unknown.
- **Fix:** The heartbeat says that the lockouts are not yet known, and the master then keeps the earlier ones. Each point has its own validity. `zone_locked_out` is invalid while a breaker's substation is unreachable, starting or mismatched, unless a lockout is known. An alarm's point is invalid while only an unreachable substation had raised it.
- **Rejected:** Reporting each breaker that is not yet known to be closed as locked out, which is as wrong in the other direction. Invalidating every alarm's point while any substation is unreachable, which would leave them useless for days. Listing an unreachable substation's last lockouts in `wabp status`, which already names it as unreachable: the merged status would prefer one master's stale row to the other's present state.
- **Cost:** Two events for each zone of a substation that is cut off.
- **Tests:** `LockoutTest.RestartIsNeverReportedAsAReset`, `PointQuality.Lockout*` and `SubstationsAlarmDoesNotEndWhenItIsCutOff`.
