# A returning network raised the other's alarm

**Found by** the independent promise check (a model).

**Symptom.** When a failed network returned, both masters raised the alarm of the other, healthy one, and it never cleared.

**Cause.** A network also counts as failed if its latest datagram of the largest size is 15 s older than the other's. A returning path set that time to the present. The masters send each other no such datagram, so the other path's time was still that of the start.
Every test was shorter than 15 s.

**Fix.** A returning path takes the other path's time.

**Test.** `TwoNetworksTest.ReturnOfANetworkRaisesNoAlarmOfTheOther`.
