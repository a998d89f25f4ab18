# The flashover of a fault just under the pickup is refused

**Found by** an independent tester (a model).

**Symptom.** A line draws 0.19 pu of fault current for 0.5 s, and then flashes over. It is refused. After 0.16 pu it trips, and 0.22 pu trips by itself.
With a load of 2 pu, every flashover tripped. The tester's `missing_frames` refusal of the weak fault was not examined, because the replay loses no frames.

**Likely cause** (read, not traced). A window needs a checkpoint under 85% of the pickup, and the weak fault leaves none.

**Still open.** No fix was built. A higher level for that checkpoint would give a fault that trips while weak a second window at its flashover.

**Test.** `RestrainedFaultTest.FlashoverOfAFaultJustUnderThePickupTrips`, which is expected to fail.
