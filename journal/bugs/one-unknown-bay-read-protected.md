# A double busbar with one unknown bay read protected

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** With one bay controller silent, 7 of 8 bolted busbar faults were refused, while the status listed no unprotected zone.
- **Cause:** The status needed two unknown bays. But an unknown selector is proposed as closed, so with the bay's other selector it may tie the busbars, and such a tie never joins them in a trip.
- **Fix:** That case is `position_unproven` too. An unknown selector beside an open one still reads protected, and trips.
- **Cost:** Protection is unchanged. The status errs on the safe side for the faults whose currents refute the tie, and lists the zones while the second selector of a transfer travels.
- **Test:** `PositionStatusTest.DoubleBusbarIsUnprotectedUntilItsPositionsAreKnown`.
