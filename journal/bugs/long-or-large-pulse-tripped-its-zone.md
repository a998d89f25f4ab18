# A long or large current pulse tripped its line or bus

**Found by** an independent tester (a model) for lines. A developer (a model) then found that a pulse trips a two-core bus too, unless it raises the voltage over 1.4 pu.

**Cause.** `ImpulseDetector` bounded a flowing pulse only up to 28 pu and 3 ms, by its shape alone. A bus used no such bound.

**Fix.**

| Pulse | Bound |
|---|---|
| Up to 3 ms, while it flows | `ImpulseDetector`, now at any peak for an event's first pulse |
| Up to 3 ms, after it | `PulseBound`, if the voltage has recovered with the current. A saturated CT also ends a current, but leaves the voltage low |
| Longer, against the voltage | `PulseBound`. A fault is passive, so the integral of its current times the voltage is never negative |

`BusCurrentCheck` applies the same bounds to a bus's mismatch.

**Rejected.** Bounding every large pulse after its end by its shape. On 400 faults with saturating CTs (`draw_reclose_case`, seeds from 500000), 17 instead of 8 then took over 10 ms.
With the voltage's recovery it stays 8, and 3 are refused either way. Summing the energy over the phases alone delayed a single-pole reclose onto a fault to 29 ms, so the
phase with the most charge must deliver energy too.

**What no rule can tell.** A pulse of over 3 ms still trips if it flows with the voltage. Let i(t) be its current, and v(t) the voltage where it leaves the conductor. While both have one sign,
an arc with the resistance v(t) / i(t) at that point takes the same current, so every instrument reads the same until the pulse ends. The arc may then burn on. A trip is due 15 ms after its inception, and
two paths of 6 ms leave 3 ms for detection. To wait for the end of a longer pulse is to make every such fault late. The same holds for a pulse against a mean voltage under 21% of the crest, which a capacitive VT can show during a bolted fault.

**Limit.** `PulseBound` needs 10 ms at over 0.9 pu and without increments before the pulse. In another event or a swing, only the bounds by shape and by overvoltage apply. That part has no proof.

**Cost.** On 780 transient cases with two cores, together with the [fix for undeclared plant](undeclared-plant-tripped-its-zone.md): p50 / p99 of single faults went from 2.8 / 9.2 to 3.4 / 9.2 ms, and the same 30 of 591 faults were refused.
A fault that saturates CTs within 2 ms could trip only before that, and can now be refused: seed 100616 of `RecloseSaturationTest.OffsetTripsNoNeighboringLine`, whose trip is now an expected failure.

**Tests.** Both `ZonePulseTest` cases failed without the fix. Of 1,200 random pulses of 2 to 200 pu within these limits, none tripped. `LongPulseTest.PulseOf5MsTripsNothing` stays an expected failure.

## During another disturbance

70 pu for 3 ms, 10 ms into an external fault, tripped a line or a bus. So did a pulse just before such a fault. `PulseBound` saw no recovery, and `ImpulseDetector` added the fault's half wave to the pulse's area.

**Fix.** `ImpulseDetector` starts a new pulse, from the present increment, at a step of three times the recent steps. A large pulse counts after its end if it rose as quickly as a half sine of 3 ms.
That replaces the rule for an event's first pulse.

| Rule | Trips by 1,200 pulses of 1.8 to 3 ms | Of 600 faults with saturating CTs: over 10 ms | Not tripped |
|---|---|---|---|
| Before | 89 | 26 | 7 |
| Rejected: any first pulse by its width | not run on this set | 46 | 10 |
| By its rise | 7 | 27 | 8 |
| And from its front | 0 | 28 | 8 |
| And for later pulses, with the other fixes below | 0 | 29 | 7 |

**Cost.** 1,848 transient cases (`generate --seed 83100 --fault-count 4 --switching-count 2 --sequence-count 3 --draws 6`), together with the fixes for swings, phase shifters, undeclared plant and loaded lines. None had a healthy trip or a miss.

| | Refused of 1,332, before and after | Single faults, p50 / p99 ms before | After |
|---|---|---|---|
| Two cores | 56 | 3.3 / 7.6 | 3.3 / 8.0 |
| One core | 465 | 16.4 / 47.1 | 16.4 / 47.1 |

**Tests.** The first three `PulseDuringDisturbanceTest` cases failed without the fix.

**Open, without a proof.** Two pulses 20 to 30 ms apart tripped a line in 4 of about 300 random pairs before the fix, and in 1 after it. At one cycle their increments cancel. `TwoPulsesACycleApartTripNothing` is expected to fail.
Without the recovery in `PulseBound` 10 tripped, so that stays. A pulse of over 3 ms against the voltage has no bound during another disturbance either (`LongPulseAgainstTheVoltageTripsNothing`).

## Closed

The [persistence interlock](../persistence-interlock.md) stops longer pulses and pairs of short ones, so the three expected failures above now pass, and `PulseBound` is gone.
The argument that no rule can tell held only for the master's decision: the substation knows more by the time it trips.
