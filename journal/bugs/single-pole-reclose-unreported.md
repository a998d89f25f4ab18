# A single-pole reclose onto a fault had no row

**Found by** an independent tester (a model), on a radial line with an ungrounded load.

**Cause.** The load's open phase kept 0.5 pu. That is low enough for its terminal to keep reporting the trip, which silenced the rule. It is too high for
an undervoltage, so the master saw a fault-free zone and no reclose.

**Fix.** A differential that operates again after a healthy checkpoint, later than the reported trip, is refused as `window_closed`. It is not
tripped, because that end's breaker may be stuck and the fault the same.

**Test.** `ReturningFaultTest.RecloseOntoAFaultIsReportedIfTheFarBusHasALowVoltage`.
