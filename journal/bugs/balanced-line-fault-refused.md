# A balanced fault of a loaded line is refused

**Found by** an independent tester (a model), on the real programs.

**Symptom.** A fault of 4.3 pu is refused. This is a regression: an earlier build of 0.6.0 trips it within 5 ms. 80 similar replays all tripped, up to 12 ms later than with that build.

**Steps.** Lines AB and BC at 220 kV, over Sampled Values. 60 Hz, 80 and 15 km, two linear cores, positions 5 ms late. Sources of 0.015 pu at A and 0.4 pu at C (1.006 pu, -13.3 degrees, X/R 10); loads of 1.5 pu at B (ungrounded) and at C.
A three-phase fault of AB at B through 0.2 pu starts at 93.8 ms, and both ends open at 190 ms. The same fault in one phase trips.

A developer (a model) also found that 2 of 56 such faults in one phase were refused.

**Cause.** The [limits for undeclared plant](undeclared-plant-tripped-its-zone.md) hold the strong end for 9 to 29 ms. In that time it took the fault for an event behind it, which raised the threshold for good. There were two reasons:

| Fault | Reason | Fix |
|---|---|---|
| Three phases | The first fraction of a tick was too small for an event, so `SwingFilter` took it for a swing. Its extrapolation outgrew the resistive part of the voltage's increment, and reversed the energy's sign | A trend must last 3 ms before it is subtracted |
| One phase | The first half wave was short, and its onset fell into the tick of its crest. The current had risen since the last tick, but the voltage had already reversed | A forward direction holds for that tick, if the mean of both ticks' voltages and the energy agree |

**Rejected.** Judging each rising phase by its own voltage cured 4 of the 15 balanced refusals, and none in one phase.

**Result.** Of 144 replays through 0.2 to 0.26 pu, 24 were refused before and none is now. Through 0.4 pu the balanced fault draws under 2.3 pu, and equals a load.
Together with the other fixes for plant conditions, [no more transient cases were refused](long-or-large-pulse-tripped-its-zone.md#during-another-disturbance).

**Test.** `KnownRefusalTest.BalancedResistiveFaultOfALoadedLineTrips` has both kinds.
