# A healthy pole's current in a single-pole dead time tripped the bus

**Found by** an independent tester (a model), in two forms. A fault of phase B on the next line, while pole A was open, tripped both buses as
breaker failures. So did load on the healthy poles, behind a position that had always read open.

**Cause.** Any pole with over twice the load counted as faulted, and the load was estimated only while the position read closed.

**Fix.** After a line's trip for one phase, another pole fails only if a second loaded pole has opened, which shows a three-pole trip. Otherwise its stage
is refused. At the sending end, an external fault and one that has spread give the same local readings, so a direction would not do.
The load estimate also follows a steady current behind an open position.

The test for a second open pole was [later deleted](voltage-dip-failed-healthy-poles.md).

**Cost.** If a fault spreads after the trip, and only the first faulted pole opens, the stage is refused.

**Test.** `BreakerMonitorTest.FaultCurrentOfAHealthyPoleIsOnlySuspectedAfterASinglePoleTrip`.
