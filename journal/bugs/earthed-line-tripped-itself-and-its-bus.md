# Current induced in an earthed line tripped it, and then its bus

**Found by** an independent tester (a model). The line was earthed between its open breaker and its CT at one end. An external ground fault tripped
it, and 120 ms later the live bus as a breaker failure.

**Cause.** Only the [bus zone](earthed-line-tripped-bus.md) allowed for a current that passes the CT of an open breaker without reaching the bus.

**Fix.** Behind an open position, the line's error bound covers the current that the bus sum lacks; beside an unmetered feeder, the zero sequence
that all phases share. A breaker that has read open since before its trip fails only if the bus's other CTs supply its current.

**Cost.** Behind a position that wrongly reads open, the stage of a bus fault, or one beside an unmetered feeder, is refused. In 136 fresh transient cases
(seed 22100), the refusals and the detection times did not change.

**Tests.** `EarthedLineTest` and `BreakerMonitorTest.BreakerThatWasAlreadyOpenFailsOnlyIfItsCurrentComesFromTheBus`.
