# Faults and stuck breakers that still lack a row or a trip

**Found by** the project's own campaigns and tests.

**Open.** No fix of these was built.

| Symptom | Cause | Test (expected failure) |
|---|---|---|
| A bus fault of 29 ohm has no row while a bolted fault lasts at 5% of its transformer | Not traced. It is probably within the CTs' class errors, and only a branch's reporter [compares changes](weak-fault-under-a-through-fault-had-no-row.md) | `simulation.KnownViolations.ResistiveBusFaultBesideABoltedFaultOfItsTransformerHasARow` |
| A weak fault of 11 ms on a line with an open end has no row, if its ends cannot reach each other | That end sends 60 ticks a second, and both ticks in the fault were under the reporting threshold | `protection.DecisionEngineTest.WeakFaultOfUnderACycleOnAnOpenEndedLineHasARow`: 4 of 17 phases. Otherwise that end now [streams at once](passive-end-streamed-late.md) |
| A bus fault in the first second of a standing mismatch shares its refusal | The substation takes both for one fault until the mismatch has lasted 1 s | `replay.WrongScaleTest.FaultInTheFirstSecondOfTheMismatchHasItsOwnRefusal` |
| Without a position input, a stuck breaker whose current returns after 80 ms gets no stage | Its readings equal those of a reclose. The zone gets a new row and a new timer | `protection.BreakerMonitorTest.CurrentThatReturnsAtAnUnchangedVoltageWithoutAPositionIsSuspected` |
| A stuck pole that the trip did not name, or that nothing confirms, is refused | An external fault in a single-pole dead time, or one failed core, gives the same readings | `protection.BreakerMonitorTest.StuckPoleFailsAlthoughTheTripDidNotNameItsPhase`, `replay.CoresAndMetering/BreakerFailureTest.StuckBreakerFails/0` |
| A stuck pole under twice the load above 0.7 pu has no stage | It [reads as a single-pole clearing](loaded-line-hid-a-stuck-breaker.md), so a fix needs more than the local currents and voltages | `area.MissingRow.StuckPolesUnderTwiceTheLoadAreSuspected` |
| Only the substation reports a weak fault within a loss of frames | The master [keeps no candidate](fault-that-vanishes-unobserved.md) | `area.MissingRow.MastersRefuseAWeakFaultWithinALossOfFrames` |

**Not reproduced, so without a test:** a fault just after a [withheld pulse](../persistence-interlock.md) shares its row. In `AreaHarness`, the first 3 ms of a line fault's measurements served as the pulse,
and the whole fault was replayed after it. From 6 to 14 ms after the pulse's onset, the fault tripped on time in the pulse's window. From 16 to 24 ms it had a row of its own, refused as `contradictory_evidence`,
and from 25 to 200 ms it tripped in its own window. The spliced phasors may cause that refusal; waveforms were not tried.
