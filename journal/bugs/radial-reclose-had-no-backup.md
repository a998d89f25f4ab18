# A radial line's reclose onto its fault was never tripped

**Found by** an independent tester (a model).

**Symptom.** With a trip delay, the reclose was refused as `window_closed` for dead times of up to 3 s.

**Cause.** The closed load end has an undervoltage throughout the dead time, so no tick proved the line free of its fault. The first fault's `cleared_by_main` then counted as a refusal of the second.

**Fix.** A clearance forbids no trip, and each tick of a proven interruption bounds the next inception, which also holds beside a silent standby.

**Cost.** None.

**Tests.** `ConsecutiveFaults.RecloseOfALineWithADeadLoadEndIsTripped`.
