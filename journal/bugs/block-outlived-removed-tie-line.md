# A block outlived its unblock in an area that had lost a tie line

**Found by.** An independent tester (a model).

**How it showed.** A breaker was blocked in two areas, the tie line was taken out of the plan, and the unblock was
confirmed. The block returned with the line.

**Cause.** The client sent an unblock only to areas whose files have the target, and a master rejected any other.

**Fix.** A master accepts an unblock of any target. The client sends it also to each area whose status lists the block,
and takes a removed target as the status prints it.

**Cost.** An unblock queries every master of the directory, so one that hangs delays the command's end by up to 2 s.

**Test.** `OrderDistributionTest.UnblockReachesAnAreaThatNoLongerHasTheTarget`.
