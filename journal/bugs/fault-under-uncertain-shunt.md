# A fault under a quarter of a line's uncertain shunt current had no row

**Found by** a review of the promises, which excluded it without a proof.

**Cause.** `has_active_mismatch` reported an active current only above 25% of the shunt bound. That exceeds the documented pickup
from about 230 Mvar of switchable reactors on a line. A healthy shunt current I reads as an active current of I sin(e) if the angle of its voltage is wrong by e.
A record has only the angle of the line's midpoint, and under load a reactor at an end is up to 15 degrees from it.

**Fix.** That error is the same in all phases, and lasts. Two further tests cancel it:

| Test | Reports |
|---|---|
| The active current has risen since the oldest checkpoint, by more than the reactive current has changed | A sudden fault from the documented pickup |
| One phase's active current differs from both others' | A gradual fault in one or two phases, from 8% of the shunt bound. Opposite errors of 3 degrees in two phases' VTs and CTs give a healthy line those readings |

**Tried.** A limit for the balanced part that follows the load angle, taken from the tolerance in the record. The tolerance is so coarse that the reactors' own current made it 9 degrees, and the fault stayed unreported.

**Second fix.** With the uncompensated susceptances b1 and b2 and a load angle d at each end, the false active current is (b1 - b2) sin(d), and the reactive mismatch b1 + b2.
The larger that sum, the smaller the difference can be. An active current in all three phases of a two-ended line is therefore reported from 25% of the bound less the reactive mismatch, and from 8% at least.
That is about 7% of the current of two equal reactors that are both on or both off. `LoadedLineIsNotReportedInAnyStateOfItsReactors` is the control.

**What remained.** With one of them on, or with unequal ends, a balanced fault that grows for over 64 ms still needs 25% of the bound, although only 3 degrees, or 4%, are undetectable. The [reporter of last resort](../reporter-of-last-resort.md) has each end's own voltage, and replaces all of these tests.

**Cost.** No trip changes. Such a line may be refused during a resistive external fault that turns one phase's voltage by over about 7 degrees.

**Tests.** `WeakFaultTest.FaultUnderAQuarterOfTheUncertainShuntCurrentIsReported` and `FaultBesideLargeReactorsIsReportedInAnyNumberOfPhases` failed without the fix.
`GradualBalancedFaultIsReportedBesideLargeReactors` failed without the second; its case with one reactor on failed without the reporter.
