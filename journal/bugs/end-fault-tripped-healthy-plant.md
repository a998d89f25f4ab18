# A fault between an open breaker and its CT tripped the plant behind that breaker

- **Found by:** an independent tester (a model), on real processes with Sampled Values.
- **Symptom:** At an open coupler, the busbar that was not connected to the fault tripped, and the fault stayed. At an open line breaker, the healthy line's far end tripped.
- **Cause:** The CT's current counted in the zone beyond the open breaker. Only bus zones checked for that, and a coupler is in no bus sum.
- **Fix:** At a coupler, the position and the voltages must agree, and the feeding busbar then trips. A branch needs the differential of its other CTs. See [the design](../unknown-positions.md#a-fault-between-an-open-breaker-and-its-ct).
- **Cost:** At an open breaker of an energized line the fault is now refused. It used to be cleared by the breaker-failure stage, after the healthy trip. A radial line that is closed onto a three-phase fault waits for its position.
- **Second fix:** If the only breaker of a line's end was open but did not read open, the line's other ends, or the bus in front of it, still tripped. [The far end's voltage now shows the separation](../end-faults-without-a-position.md).
- **Third fix:** A bus still tripped if it had under 0.4 pu of load, or if the breaker had opened under a cycle before. A reviewer (a model) refuted that both equal a bus fault; see [the design](../end-faults-without-a-position.md#the-same-fault-in-front-of-a-bus).
  The tests are `ResumedBreakerTest.*` and `PositionFault.EndFaultWithinACycleOfTheOpeningSparesTheBus`.
- **Fourth fix:** A line's far end without a current and a position input still tripped. It now [withholds its own signal](../end-faults-without-a-position.md#a-far-end-without-a-position), and the open breaker's failure stage clears the fault. No fault is refused or delayed.
- **What remains:** [Cases whose measurements equal those of the element's own fault](../end-faults-without-a-position.md#what-remains).
- **Tests:** `*Position*.EndFault*` and `ShortLineWithoutPositions.*`.
