# A spurious three-phase current in one core trips a bus beside a bolted fault

**Found by** the developer's sweep of core failures, in 2 of 6,000 cases.

**Symptom.** A bolted three-phase fault of a line or feeder took a healthy bus's voltage. One core began to read a balanced spurious current, and the bus tripped.

**Cause.** A balanced current into a dead bus counted as proof that the other core, which read 0, was open.

**Fix.** That current must also have DC offsets of both signs, as a three-phase fault's has at any angle. A source without waveforms, which only the simulator is, keeps the earlier rule.
Removing the rule instead refused the fault of `TwoCoreRegression.CtThatFailsAtTheInceptionTripsOnlyTheFaultedZone`.
A test set that plays a fault's record into a loaded CT during such a fault gives that test's samples, so no rule can separate the two.

**Test.** `CoreFailureReplayTest.LargeSpuriousCurrentDoesNotTripTheBusBesideALastingLineFault`. `FaultRecordInjectedIntoOneCoreDoesNotTripADeadBus` is expected to fail.

**Cost:** a bolted bus fault through an open core is refused if its offset decays to a tenth within about 40 ms; [measured together](open-core-tripped-feeding-branch.md).
