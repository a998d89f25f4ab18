# A second stall of the testbed read as a violation

**Found by** a developer, with `tools/inject_stalls.py`.

**Symptom.** On the host's clock with several stalls of 0.5 s, 5 of 12 runs exited with status 1 instead of 3: the checker
called the gaps in the history needless.

**Cause.** The record held only the first stall in which the substations had no readings.

**Fix.** It holds each one. Any such stall makes the run invalid, so no valid run is judged differently. Then 16 of 16
runs exited with status 3.

**Cost.** None.

**Test.** `HostStallTest.SecondStallOfTheGridSimulatorIsNoViolation`.
