# A fault between two phases was delayed as a reactor

**Found by** an independent tester (a model), in the [fix for undeclared plant](undeclared-plant-tripped-its-zone.md). A bus fault of 8 pu tripped after 30 ms instead of 4.

**Cause.** Its current is 30 degrees from each phase's voltage to ground. The correlation of 0.87 was under the limit for a resistance.

**Fix.** `ShuntSwitchingBound` also correlates the loops between phases. Such a fault still waits 13 ms.

**Cost.** None: the same 28 of 914 random switchings trip.

**Test.** `SwitchedPlantTwoCoreTest.ResistiveFaultBetweenTwoPhasesTripsWithinACycle` failed without the fix.
