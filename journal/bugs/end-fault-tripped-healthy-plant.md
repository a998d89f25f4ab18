# A fault between an open breaker and its CT tripped the plant behind that breaker

- **Found by:** an independent tester (a model), on real processes with Sampled Values.
- **Symptom:** At an open coupler, the busbar that was not connected to the fault tripped, and the fault stayed. At an open line breaker, the healthy line's far end tripped.
- **Cause:** The CT's current counted in the zone beyond the open breaker. Only bus zones checked for that, and a coupler is in no bus sum.
- **Fix:** At a coupler, the position and the voltages must agree, and the feeding busbar then trips. A branch needs the differential of its other CTs. See [the design](../unknown-positions.md#a-fault-between-an-open-breaker-and-its-ct).
- **Cost:** At an open breaker of an energized line the fault is now refused. It used to be cleared by the breaker-failure stage, after the healthy trip. A radial line that is closed onto a three-phase fault waits for its position.
- **Still open:** If the only closed breaker of a line's end is really open but does not read open, the line's other ends trip. The line carries no load then, and the breaker-failure stage clears the fault.
- **Tests:** `*Position*.EndFault*`. `PositionFault.EndFaultOfASingleBreakerWithoutAPositionSparesTheFarEnd` is the expected failure.
