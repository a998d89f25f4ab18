# A close-in fault is refused as misaligned on a line with a trip delay

**Found by** the developers (models), in simulation: with a trip delay of 40 ms, 2 of 160 bolted three-phase faults, both at 8.6% of a line.

**Cause.** The delay puts a checkpoint inside the fault. The near end's midpoint voltage is reversed there, so the ends read 179 degrees apart, within 39. Rotating by that angle
makes the two infeeds oppose each other, and `is_checkpoint_misaligned` allows 64% of the larger one for the angle's tolerance. Infeeds of 19 and 7 pu then fit a healthy line.

**Failed.** Two narrower rules were tried: the allowance from the smaller of two currents, and no misalignment beyond 90 degrees if the magnitudes differ by more than their error bounds.
Neither made the test's fault trip. No rule on one checkpoint can be complete: with equal infeeds, it is the same as a through current half a cycle apart.

**Fix.** A checkpoint with an overcurrent shows no misalignment if its angle exceeds an older checkpoint's by over 72 degrees. The largest drift covers 62 degrees in the longest history,
and a clock step leaves a gap that expires the older angles. The rule's bound on the misalignment already relies on both.

**Tests.** `DelayedLine.BoltedCloseInFaultIsNotReadAsMisaligned`. `AlignmentTest.CheckpointsFromBeforeAGapProveNothing` has a step of half a cycle around an external fault.
