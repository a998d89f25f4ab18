# An arrester at a line's open end trips the line

**Found by** an independent tester (a model). At energization, the arrester conducted 2 kA for 3 ms, and the healthy line tripped.

**Cause.** `SurgeBound` needs an overvoltage at a bus VT, which does not measure the open end. The pulse is too wide for the impulse detector.

**Fix.** `ImpulseDetector` takes a pulse under 28 pu (2 kA at 800 kV) for a surge if it fits a half sine of 3 ms, and bounds it while it still flows.
A larger pulse keeps the old limits, because a saturated CT gives such pulses too.

**Cost.** A fault begins as a surge does. With two cores the median detection rose from 2.4 to 2.8 ms on 780 transient cases; the p99 and the refusals did not change.

**Limit.** Longer and larger pulses have [their own entry](long-or-large-pulse-tripped-its-zone.md).

**Tests.** `OpenEndArresterTest` and `LongPulseTest`, of which `PulseOf5MsTripsNothing` is expected to fail.

**Later.** The [persistence interlock](../persistence-interlock.md) replaced `SurgeBound`, and `PulseOf5MsTripsNothing` passes.
