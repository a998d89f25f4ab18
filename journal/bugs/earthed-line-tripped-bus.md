# Current induced in an earthed line tripped the bus

**Found by** an independent tester (a model). A line was earthed between its open breaker and its CT, and an external ground fault induced
a current in it.

**Cause.** The bus sum includes every CT, although that current never reaches the bus.

**Fix.** `BusCurrentCheck` requires that half of the mismatch remains without the CTs of open breakers. They stay in the sum itself, so a
wrong position trips nothing, and a fault between an open breaker and its CT, which the bus's breakers cannot clear, is refused. An open position
is disregarded while its current is known to have balanced the bus, or has flowed since the breaker was closed. The first fix lacked
that last condition, and tripped when the faulted feeder opened, whose current was still in the phasors.

**Cost.** A breaker that closes onto a bus fault as its only source trips the bus once its position has arrived. The refusals of the
[transient cases](lightning-pulse-tripped-line.md) are unchanged.

**Tests.** `PlantConditionTest.CurrentInTheCtOfAnOpenBreakerDoesNotTripTheBus` and `BusCurrentCheck`.
