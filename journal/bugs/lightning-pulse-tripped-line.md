# A lightning pulse without flashover tripped its line

**Found by** an independent tester (a model), with a pulse of 1.9 C and 1 ms that left through both ends.

**Cause.** The pulse stays in the one-cycle phasors as 0.5 pu of differential current, while the error bound, which is the last tick's step,
returns to 0.

**Fix.** `ImpulseDetector` follows each sample's change from one cycle earlier. A pulse that falls to 30% of its peak, and whose area is under
1.5 ms times that peak, is no half wave of the power frequency. Its share of the phasor joins the terminal's error bound for the filter's window.
It is a bound and no block, so a flashover still trips.

Removing the pulse from the samples would also have avoided the refusal that remains. It was rejected: a through pulse that only one end
removes, or the spike of a saturated CT, would become a false differential current.

**Limit.** Longer pulses have [their own fix](open-end-arrester-trips-line.md). So has an impulse [on top of another event](long-or-large-pulse-tripped-its-zone.md#during-another-disturbance).

**Cost.** On 1,008 transient cases, together with the arrester, open-breaker and tap fixes. Times are for single faults in steady state.

| | Refused of 750, before and after | p50 / p99 ms before | After |
|---|---|---|---|
| Two cores | 39 | 2.4 / 6.5 | 2.4 / 6.7 |
| One core | 146 | 3.3 / 47.9 | 3.3 / 47.9 |

**Test.** `ImpulseTest.LightningOfEitherPolarityWithoutFlashoverTripsNothing`.
