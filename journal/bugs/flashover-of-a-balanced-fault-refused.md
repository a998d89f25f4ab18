# The flashover of a weak balanced fault is refused

**Found by** an independent tester (a model), in the [fix for undeclared plant](undeclared-plant-tripped-its-zone.md).

**Symptom.** A balanced bus fault of 1.4 pu is refused, as the load that it equals must be. It becomes bolted 150 ms later, and is refused again, as `bad_quality`. Before that fix, it tripped while weak.
A line refuses it too.

**Cause.** The bus's standing mismatch counts as a failed CT, which only a balanced bus ends. A line has no healthy checkpoint left.

**No fix keeps the promises.** The weak fault's refusal is final when its window closes, after 90 ms, and by P2 a trip after a final refusal of its fault is a conflict. To trip the weak fault
is to trip a load (P6), and to withhold its refusal is silence (P4). A new bolted fault beside such a load gives the same readings as the flashover, so it must be refused too.

Ending the bus's state at a voltage collapse would also be unsafe: a wrongly wired CT also gives a balanced mismatch when its load is switched on, and a large one at the next external fault.
The fix that caused this stays, because it prevents a healthy trip.

**Test.** `SwitchedPlantTwoCoreTest.FlashoverOfAWeakBalancedFaultTrips`, an expected failure.

**Lead.** In one of that tester's random cases, a balanced line fault of 1 pu during a swing had its first row 350 ms after its inception, also before that fix. It was not traced.
