# One corrupt sample tripped a bus

**Found by** an independent tester (a model): at 49.9 Hz, a merging unit that carried both cores of a CT sent one sample 7.9 kA too high.

**Cause.** The incremental element counted that tick twice, and the off-nominal frequency satisfied its voltage supervision.

**Fix.** The sample is an impulse: the [bus's currents](surge-arrester-tripped-bus.md) sum to zero again at the next tick, and a branch
[bounds it](lightning-pulse-tripped-line.md), which also gives the cost.

**Test.** `ImpulseTest.CorruptSampleOfEveryCoreAndTheVoltageTripsNothing`.
