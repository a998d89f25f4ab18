# The flashover of a fault just under the pickup is refused

**Found by** an independent tester (a model).

**Symptom.** A line draws 0.19 pu of fault current for 0.5 s, and then flashes over. It is refused. After 0.16 pu it trips, and 0.22 pu trips by itself.
With a load of 2 pu, every flashover tripped. The tester's `missing_frames` refusal of the weak fault was not examined, because the replay loses no frames.

**Cause.** A window needs a checkpoint under 85% of the pickup, and the weak fault leaves none.

**Fix.** The second of two checkpoints in a row between 85 and 100% can start a window, for a current of twice the characteristic. Such a weak current is neither tripped nor reported.
One such checkpoint is not enough, because an ordinary fault's ramp can give it, and that fault would have two windows. The factor of two keeps noise around the pickup from starting any.

**Cost.** A fault that stays in that band for two checkpoints and then grows to under twice the pickup is refused, where it could trip. Together with the other fixes for plant conditions, [no more transient cases were refused](long-or-large-pulse-tripped-its-zone.md#during-another-disturbance).

**Test.** `RestrainedFaultTest.FlashoverOfAFaultJustUnderThePickupTrips` failed without the fix. It requires exactly one trip after 0.16 to 0.22 pu.
