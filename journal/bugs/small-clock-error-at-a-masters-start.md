# A small clock error at a master's start is trusted

**Found by:** the developers (models), by analysis.

**Symptom:** A master that started 2 ms off on paths of 4 ms took part, and the tenures overlapped by 1.6 ms at a handover. If most substations drifted alike by 0.5 ms, the area had no holder.

**Cause:** Path delays cannot tell such an error from asymmetry, nor which side drifts.

**Fix:** The master allows for both. If it seems ahead of most substations, its tenure and its return after a peer grant start that much later. If it seems behind, its tenure ends that much earlier,
and as the holder it asks for longer grants. Offsets up to twice `clock_error_bound_ms` are ignored.

**Cost:** With slower outbound paths, a holder's grants are up to 0.5 ms longer, and a planned handover's gap grows by half of the asymmetry. Adding the offset to the standby's
bids too made `standby_notice_is_too_slow.toml` late, so only the holder adds it.

**What remains:**

- An error that asymmetry cancels gives exactly the timestamps of a right clock on symmetric paths, so no rule on them can find it. A lease counted from the bid's send time needs no common clock,
  but delays each takeover by a further path delay of 2 to 9 ms, which the deadline lacks.
- The kernel's estimate grows by 0.5 ms a second between the time daemon's updates, and is 16 s without one. Distrust on it would stop right masters, so it only raises an alarm.
- Once most substations have drifted by more than their path delay, the masters still take the blame. Every timestamp then equals that of two masters that drifted the other way, so they cannot prove which side is right.

**Tests:** `MasterClock.ErrorAtTheStartCausesNoOverlapOfTenures`, `SmallDriftOfAllSubstationsLeavesAHolder`, `ClockMonitorTest.AMasterThatStartsPastItsErrorBoundSuspectsThatErrorOnceItIsTrusted`. The last replaces a test that expected distrust.
That would stop every right master whose paths differ by as much, and the suspected error already keeps the tenures apart. Expected to fail: `MasterClock.DriftOfAllSubstationsPastTheirPathDelayLeavesAHolder`.
