# A power swing that saturated a CT tripped its bus or line

**Found by** an independent tester (a model) for a bus, on the real programs. A developer (a model) then found it for lines.

**Symptom.** A pole slip of 1 Hz, a stable swing or a growing feeder fault took both cores of one CT about 15% over their knee. No instrument had failed.

**Cause.** With two cores, every check for saturation waited for an onset behind the CT, and a swing has none. The [earlier fix](gradual-through-fault-tripped-bus.md) covered only a bus's
phasor element, and only while the increments stayed below the mismatch. A swing's increments are larger, and so are the pulses of exciting current.

**Fix.** Without a DC offset, a CT saturates only above its rated current. That is now a reason to expect saturation:

| Zone | Rule |
|---|---|
| Branch | A terminal is `external` while it carries an overload that began without an onset in front of it |
| Bus | If it was balanced under an overload, the incremental element must exceed the through current, and the phasor element checks for saturation. A mismatch that has lasted 10 ms sets the external latch |

200 random swings of 0.15 to 4 Hz, with one to five CTs whose knees are over 8 pu and down to a third of the largest current, and 160 bolted faults during swings with linear CTs:

| Rule | Swings with a healthy trip | Bus faults, p50 / p90 | Line faults |
|---|---|---|---|
| Before | 57 | 3.0 / 5.0 ms | 3.1 / 4.8 ms |
| Rejected: latch the bus at any balanced overcurrent | 14, on a similar set in which 53 had tripped | 26.9 / 30.4 ms | 3.2 / 5.0 ms |
| The fix | 1 | 3.2 / 5.0 ms | 3.2 / 5.9 ms |

None of those faults was refused. With one core, no swing tripped.

**Limit.** The remaining trip has a knee of 1.05 times the rated current, so its mismatch begins before the phasor reaches the rating. A protection CT's knee is at 5 or more times its rating; `ct_rating_a` must be given for a CT far smaller than the default. Such a CT is outside the conditions of P6, and the planner [refuses a measuring class](../ct-accuracy-classes.md).

**Cost.** Under an overload, a bus fault whose peak is below the through current takes over 23 ms or is refused.

**Tests.** `SwingSaturationTest.PoleSlipTripsNothing`, `StableSwingTripsNothing` and `DeepSaturationTripsNoLine` failed without the fix. `FaultDuringASwingTrips` is the control.
