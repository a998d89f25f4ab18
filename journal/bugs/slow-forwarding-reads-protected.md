# A zone behind slow forwarding read protected

**Found by:** an independent tester (a model).

**Symptom:** With three path faults, a zone that could not trip was not listed as unprotected.

**Cause:** `can_relay` ignored the delay from the standby to the holder, which forwarded evidence takes.

**Fix:** That delay counts toward the window.

**Cost:** If only the direction from the holder to the substation is cut, the zone is listed although it trips. A separate obstacle for that case failed: the holder's report
reaches the standby through the path that is cut.

**Tests:** `DetourStatus.SlowForwardingIsUnprotected` and `TimelyForwardingIsProtected`.
