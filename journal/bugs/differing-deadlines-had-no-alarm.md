# A master with another deadline than its substations raised no alarm

**Found by** an independent tester (a model), on real processes.

**Symptom.** Only the standby had `command_deadline_ms = 40`, and the area read `protected`. After a handover, substations with 15 ms executed at 17.6 ms, and the row read `on_time`.

**Cause.** The configuration hashes cover zones, and not the area's timing.

**Fix.** A substation's heartbeat carries its deadline and window length unless both are the defaults, and a master with other values raises `config_mismatch`. Zones still trip under the commanding master's deadline:
a refusal would leave the area unprotected during every rollout of a new deadline.

**Cost.** One byte in each heartbeat, or 17 with other than the default values.

**Test.** `RollingChange.OtherDeadlineOfTheStandbyRaisesAnAlarm`.
