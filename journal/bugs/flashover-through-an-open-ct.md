# A flashover through an open one-core CT has no row in its own zone

- **Found by:** a developer's random transient cases, in 4 of 9,005.
- **Symptom:** A zone is cleared, and a pole whose only core reads 0 flashes over onto the fault. The zone on the other side of that CT is refused or
  tripped; such a trip opens what the breaker's stage would. The faulted zone has no second row, and if the pole is a feeder's, no zone has.
- **Why no design can report it in its zone:** Compare two events. In both, the bus is isolated and without load, and the same pole flashes over or has never opened.

  | | The fault | The CT | Current in the CT's primary | Its reading |
  |---|---|---|---|---|
  | 1 | On the bus side of the CT | Open | The fault's | 0 |
  | 2 | On the line side of the CT, with the same resistance | Sound | None, because the bus draws none | 0 |

  The CT has no impedance, so the two faults are at one electrical node. Every voltage, every other current and every position is then equal at every instant, that of the dead bus included.
  A rule that reads those values gives both events the same rows. Event 2 has no failed instrument and a healthy bus, and the line's row is its right answer.
  If the pole is a feeder's, event 2 is a feeder fault, which is in no zone. With a bolted fault, no instrument of the substation reads anything at all.
- **What could be done instead:** Refusing each isolated neighbor of every refused or tripped zone would give event 1 a row by guessing, with false rows after most one-core faults. It would not cover the feeder.
  A second core tells the events apart.
- **Test:** `PermanentFaultTest.FlashoverThroughAnOpenCtIsReportedInItsZone`, an expected failure with a passing control.
