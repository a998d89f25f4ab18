# Commissioning passes a wrong CT ratio at light load

**Found by** an independent tester (a model). Both cores of a line's CT read half their current, and the line carried 8 MW. The status read `protected`, without
`standing_differential` or `bad_measurement`, on which the commissioning relies. An external fault then tripped the healthy bus. At 60 MW the alarm is raised.

**Cause** (not traced). The mismatch of 0.04 pu stays under the supervision's fixed threshold.

**Open.** The mismatch should be judged relative to the current, down to the noise.

**Test** (expected failure). `area.Commissioning.CtThatReadsHalfItsCurrentRaisesAnAlarmAtLightLoad`.
