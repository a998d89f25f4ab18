# A phase shifter over 60 degrees from its plan tripped at an external fault

**Found by** a developer (a model), as the limit of the [earlier fix](tap-error-tripped-sound-phase.md).

**Symptom.** With a failed VT and no load, a shift of 100 degrees tripped the healthy transformer as soon as a fault's current passed through.

**Cause.** The bound for an unverified angle covered 60 degrees. The voltages alone also counted as proof of any angle, although a reversed VT
shows a shift of 160 degrees as one of 20.

**Fix.** The bound is that of half a turn, within a substation and between two. It applies too while the voltages differ from the adopted ratio by over 20%.
No rotation changes the magnitudes of the sequence currents, so a fault still trips if the ends' currents differ enough.

**What no rule can tell.** With a reversed VT, no load and a shift within 12 degrees of half a turn, the voltages are those of the planned angle. A through
current then enters at both ends, as that of a fault does which both feed equally. A reviewer (a model) got no trip in 48 such cases. With ratios of 0.85 to 1.15, a developer (a model) got 116 in 1,000 random ones.

**Second fix.** `TapTracker` takes the sign of the ratio only from a through current. Until then, currents whose magnitudes agree within 16% have the bound of half a turn, even after a CT has saturated.
None of the 1,000 trips. Of 200 faults of a never loaded transformer with infeed ratios from 0 to 1, 39 instead of 16 do not trip (44 instead of 23 with one core).
`UnmeasuredTapTest.HalfTurnThatAReversedVtHidesTripsNothing` failed without it; `FaultWithEqualInfeedsTripsOnceALoadHasVerifiedTheAngle` is the control.

**Cost.** While the angle is unverified, a fault is refused if its current is under 2.5 times the weaker end's: both ends feed it, in a ratio under 1.5. None of 780 transient cases
was refused for that.

**Tests.** `UnmeasuredTapTest.ExternalFaultTripsNothingAtAnyAngle` and `UnmeasuredTapTwoCoreTest.AngleOver60DegreesTripsNothing` failed without the fix.
`FaultWithOneInfeedTripsAtAnUnverifiedAngle` shows that a fault still trips, and `FaultWithTwoInfeedsTripsAtAnUnverifiedAngle` holds the cost as an expected failure.
