# Plant that the plan lacks tripped its bus, or its line if it was large or rang

**Found by** an independent tester (a model). It is what the [first fix](undeclared-shunt-tripped-line.md) left open. A developer (a model) added the real switching transients, with which
capacitors under 230 Mvar tripped their line too.

**Cause.** A bus had no bound for switched plant. A line's ended at 2.3 pu, and at the first tick of a capacitor's inrush.

**Fix.** A fault that leaves the voltage normal throughout its zone is resistive. `ShuntSwitchingBound` therefore allows a reactive current up to 11.5 pu and a voltage change of 12%, balanced or not. On a line that current must drop
under 0.25 pu across the line, because a larger one may feed a bolted fault at the far end. A transformer keeps the old limits, since a fault between turns is reactive.

- The angle is known after 13 ms, from the correlation of the waveforms. At 8 ms, a reactor's late pole with a full DC offset still looked resistive.
- While impulses dominate the current, a capacitor rings. The voltage limit is then 40%, and a sign of a fault counts for its tick only.
- The limit on the voltage's step in a tick rose from 0.012 to 0.04 pu, above a load's closing spike. Without any limit the median detection was 0.1 ms longer, and many faults 3 to 6 ms.
- `BusCurrentCheck` applies the bound to a bus's mismatch. Once the voltage has settled, that counts as a standing mismatch, so it raises `bad_measurement` and a later fault has its own row.

Random series circuits with 0.5 to 10% of voltage change, pole intervals up to 2.5 ms and two cores, on a line and on a bus:

| Plant | Tripped |
|---|---|
| Reactors of 30 to 1,000 Mvar | 0 of 372 |
| Loads up to 200 MVA and 7% | 0 of 176 |
| Capacitors of 30 to 1,000 Mvar | 28 of 366, all with a voltage change over 6% |

**Second fix.** Two kinds differed from every fault long before they tripped. Each was closed at 10 instants, on a line and on a bus:

| Plant | Change | Trips before, after |
|---|---|---|
| A reactor of 1 or 4 pu, or a capacitor of 1 pu, on one phase | One phase alone is a fault only if it is resistive. After 9 ms a reactor's correlation is at most 0.82, under the limit of 0.88 | 46, 0 of 60 |
| A capacitor that raises the voltage by 12% | No fault raises every phase, so the limit is then 40% | 11, 1 of 20 |

40 resistive single-phase faults tripped at the same ticks as before. `SwitchedPlantTest.ReactorOnOnePhaseIsRefused` and `CapacitorThatRaisesTheVoltageByATenthTripsNothing` hold both.

**What no rule can tell.**

| Plant | Equal fault |
|---|---|
| A resistive load over 230 MVA or 8%, or on one or two phases | One through the same resistance, for all time. `LargeOrUnbalancedPlantTripsNothing` and `ResistiveFaultOfTheSameCurrentTrips` replay the same circuit of 0.33 pu. The spike of a pure resistance passes the limits from about 5% |
| A reactor of reactance X in a transformer's zone | A short circuit of an unmetered tertiary winding with the leakage reactance X, or in one phase of some turns, for all time |
| A reactor at a line's end whose X is below the line's, while the far end is open | A bolted fault at the reactance X along the line, for all time |

**Outside the conditions of P6,** which [requires the plan to list all plant](../ct-accuracy-classes.md). These trip although their readings differ from a fault's by then:

| Plant | Why it stays |
|---|---|
| A reactor that lowers the voltage by over 12% | At 25% it trips after 5 to 10 ms, and one phase's current opposes its voltage from 2 to 5 ms. So does a phase of a two-phase fault, and the three phases together absorb power for 10 ms. A higher limit would delay faults with such a voltage to 14 ms; it was not tried |
| A line's reactor whose current would drop 0.25 to 1 pu across it, or more with the far end closed | Only the far end's voltage tells it from a fault, and the bound is each terminal's own |
| A capacitor that raises the voltage by over 6% | It rings below 200 Hz. The remaining trip comes after 43 ms, and was not traced. Restoring the bound whenever every phase is 3% above its earlier voltage, as a reviewer (a model) proposed, did not remove it, and changed none of the 46 tests of switched plant |

**Cost.** A fault that changes the voltage by under 12% takes about 9 ms in one phase, and 14 to 29 ms in more. That is new for buses, and for lines from 2.3 pu at an end. A balanced bus fault under 2.3 pu is refused.
The bus fault of `SecondHarmonicLoadTest.WeakBusFaultTrips` takes 12 ms, so its limit of 10 ms is now an expected failure. The transient figures are [with the pulse fix](long-or-large-pulse-tripped-its-zone.md).
An independent tester (a model) found two more refusals in random cases, both with saturating CTs: a transformer fault with one core, and a line fault with an open pole and a failed CT. Neither was traced.

**Tests.** `SwitchedPlantTest`, `SwitchedPlantTwoCoreTest.TransientsOfAWeakGridAreRefused`, `PlantDataTest.UndeclaredReactorOf300MvarDoesNotTrip` and `UndeclaredBusPlantTest` failed without the fix.
One closing instant of `CapacitorThatRaisesTheVoltageByATenthTripsNothing` and `UndeclaredReactorTest.ReactorOf400MvarTripsNoTransformerOrHighImpedanceLine` are expected to fail. `LineEventTest.DeclaredReactorIsSwitchedAndTheLineStaysProtected` had required this healthy trip as its control, and now requires the refusal.
