# The angle across an open breaker hid a clock error

**Found by:** an independent tester (a model).

**Symptom:** Without position inputs, closing a healthy line tripped it while one end's merging units were 2 ms late.

**Cause:** A breaker without a position counts as closed, so its bus voltage passed for the line's. The angle between the two buses cancelled most of the
clock error, and the checkpoints bounded it by 0.9 ms.

**Fix:** Without a position, an end has the tolerance of an open one unless each phase carries more than the CT's noise.

**Cost:** An unloaded line without positions trips after up to 14 ms instead of 8, and raises `line_misaligned` only from about 3 ms.
`BayUnitTest.FaultsTripOnceTheyHaveOutlastedTheSkewBound` is an expected failure for it. Keeping the narrow tolerance once the voltage
collapses was rejected: an external fault just after the closing would then trip the line.

**Test:** `AlignmentTest.AngleAcrossAnOpenBreakerWithoutAPositionHidesNoOffset` and `LineWithoutPositionsTripsItsFault`.
