# A lone stuck pole with a weak or unipolar current had no stage

- **Found by:** a developer's random transient cases, in 4 of 14,005.
- **Symptom:** One pole stayed closed with 0.5 to 3 pu at a normal voltage, and its stage had no row.
- **Cause:** In one case, the trip named only the phase of a heavier fault on the same line, so the pole did not count as faulted. In the others, it fed a
  transformer's unipolar magnetizing current, which passed for a CT's subsidence current.
- **Fix:** The stage is refused if a pole conducts alone with a confirmed current, or if the bus's other CTs show a faulted pole's current.
  After the timeout, the suspicion lasts a cycle, because each pause of a unipolar current cancelled the master's candidate.
- **Tests:** `BreakerMonitorTest.LonePoleAtNormalVoltageIsSuspectedAlthoughTheTripDidNotNameIt` and `BreakerMonitorTest.UnipolarCurrentIsSuspectedOnlyIfTheOtherCtsShowIt`.
- **Cost:** None with two cores in 2,005 random transient cases.
