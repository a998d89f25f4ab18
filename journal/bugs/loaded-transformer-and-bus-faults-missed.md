# Bolted faults of loaded transformers and buses were missed

**Found by** an independent tester (a model).

**Symptom.** With nothing failed, 47 of 240 transformer faults of three public grids were refused as `contradictory_evidence`. At a bus with 200 MW of load, the interlock withheld 10 of 34 faults, which release 0.6.0 had tripped.

**Causes.**

- In a fault's first ticks the voltage phasors are still over 0.8 pu, so the tap tracker took their ratio for the tap. It then froze that value for the rest of the fault, and bounded the error of a tap that could be anywhere.
- The voltage dip reduces a load's current. The interlock took that change for a through current, and each of its zero crossings for a CT's collapse.

**Fixes.**

- A ratio of the voltages that leaves a differential current counts only once that has lasted 25 ticks, longer than the phasor filter. Freezing it was rejected: inrush or a failed CT can last while the tap moves.
  **Wrong guess:** my first version limited its slew to that of a tap changer. With a VT gain of 0.85 and a phase shifter that moved 60 degrees, the bound then lagged, and `UnmeasuredTapTest` tripped a healthy transformer.
- A through current counts only if it passes a CT that is above its rating, or was a cycle earlier. CTs are linear below it, which is a stated condition. Ignoring each terminal under its rating was rejected, because many small infeeds can feed one saturating CT.

**Result.**

| | 0.7.0 | Now |
|---|---|---|
| `case14`, `case39` and RTS-GMLC: transformer faults missed | 47 of 240 | 0 |
| Five grids with a fresh seed: lines; buses; transformers | | 0 of 287; 0 of 288; 2 of 240 |
| The loaded bus | 10 of 34 | 0 |
| 500 pulses before, during and at the onset of external faults: healthy trips | | 0 |
| 1,350 transient cases (seed 98001): tripped; withheld; healthy trips; median to the signal | 993; 2; 0; 13.7 ms | The same |

**Heavily loaded transformers.** The full sweep still refused 5 of 1,080 transformer faults, all from phasors and at a load that drops over 0.2 pu. The tracker allows for twice the planned impedance,
so the positive sequence of the fault's first tick fitted another impedance and a ratio 20% off, which then stayed. A fit now counts at once only if the differential is balanced, as a tap's is.

**Small transformers.** A three-phase fault of a unit of a few MVA takes under 2.3 pu, and leaves the strong side's voltage normal. That fits the switching of an unlisted load of 200 MVA, so the error bound was 1.1 times the fault's own current.
Such plant in a transformer's zone is now limited to 0.25 pu over its impedance, about twice its rating. Units of over about 100 MVA are unchanged.

**Still open.**

- On a weak grid at 94% of the CTs' rating, the interlock withholds 1 of 17 two-phase faults of the bus, and 3 of 17 of its line from waveforms. `BoltedFault.BetweenTwoPhasesTripsAtFullLoadOfAWeakGrid` is expected to fail.
  The first guess, `bound_measured_saturation`, is only half of the cause. The load's current changes by 4.4 pu, which counts as a through current, and the differential peaks at 6.6 pu after a short first loop.
  Both ends feed that peak, which overrules the bound, but `may_be_deeply_saturated` then demands five times the through current. A CT that an external fault has saturated gives the same samples, because it too loses its load.
  Exempting a CT within its rating does not help, since the load's change exceeds the rated peak. The doubt ends after 25 ms, which is past the command's deadline.
  A later trace of the line's three misses showed both ends marked as feeding a fault behind them, with linear cores. Both feed a differential of 4.8 to 7.7 pu at the best tick, beside a through peak of 4.1 to 4.4 pu.
  Trusting linear cores there was not built, because equal cores in series saturate alike. Neither was a later decision on persistent evidence, for which the doubt must show at the deciding tick.
  The case is rare: `bench/protection/small_station_faults.py --seed 5000 --runs 200` at e5a5b4db missed 0 of 1,037 line, 0 of 1,275 bus and 1 of 1,084 transformer faults, so 99.97% were on time. Its grids have a source at both ends.
- From waveforms, a fault of a 2 or 4 MVA transformer whose terminals carry under about 0.5 pu can stay under the bound for inrush, which its DC offset raises. `BoltedFault.OfATransformerOfTwoMvaTripsFromWaveforms` is expected to fail.

**Tests.** `BoltedFault.{OfALoadedStepUpTransformerTrips, OfAnOverloadedTransformerTrips, OfALoadedBusTrips, OfATransformerOfAFewMvaTrips}`.
