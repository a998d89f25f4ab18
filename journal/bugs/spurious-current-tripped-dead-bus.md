# A spurious three-phase current in one core trips a bus beside a bolted fault

**Found by** the developer's sweep of core failures, in 2 of 6,000 cases.

**Symptom.** A bolted three-phase fault of a line or feeder took a healthy bus's voltage. One core began to read a balanced spurious current, and the bus tripped.

**Cause.** A balanced current into a dead bus counted as proof that the other core, which read 0, was open.

**First fix.** That current also had to have DC offsets of both signs, as a three-phase fault's has. A test set that played a fault's record into one core still tripped the bus.

**Fix.** No property of one core's current refutes the other. The core that reads 0 must itself have changed alone, under load, in the last tick before the voltage changed
or the cores disagreed. A healthy core changes only with the primary current. Deleting the rule instead refused the fault of
`TwoCoreRegression.CtThatFailsAtTheInceptionTripsOnlyTheFaultedZone`, whose core opens 1 ms before it. So did the threshold of an onset, which exceeds that load.

**Tests.** `CoreFailureReplayTest.LargeSpuriousCurrentDoesNotTripTheBusBesideALastingLineFault` and `.FaultRecordInjectedIntoOneCoreDoesNotTripADeadBus`.

**Cost:** a bolted three-phase bus fault is refused if a core of its only infeed opens at the inception, or just before it under a load below about 0.1 pu. The substation's samples then equal those of the played record.
