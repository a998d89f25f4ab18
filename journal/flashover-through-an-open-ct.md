# A flashover through an open one-core CT has no row in its own zone

- **Found by:** a developer's random transient cases, in 4 of 9,005.
- **Symptom:** A zone is cleared, and a pole whose only core reads 0 flashes over onto the fault. The zone on the other side of that CT is refused or
  tripped; such a trip opens what the breaker's stage would. The faulted zone has no second row, and if the pole is a feeder's, no zone has.
- **Why it stays open:** Every breaker of the faulted zone reads open and without current. The currents are those of a fault just outside it, with a sound CT.
  Through a feeder they are those of no fault, and only the small voltage across the fault differs. Refusing each isolated neighbor of every refused zone would
  cover the first case, with false rows after most one-core faults, so it was not adopted.
- **Test:** `PermanentFaultTest.FlashoverThroughAnOpenCtIsReportedInItsZone`, an expected failure with a passing control.
