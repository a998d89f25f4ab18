# A pickup under a clock that was ahead suppressed a later refusal

**Found by** an independent tester (a model). A bus picked up while its clock was 5 s ahead. After the correction, and with both masters down, its next fault had no row and no gap.

**Cause.** `RefusalReporter` kept the end of the misdated window, and ignored every pickup in the 2 s before it.

**Fix.** When ticks regress, each zone's window ends at once. A lasting pickup can then get one more refusal.

**Test.** `HistoryClock.PickupUnderAClockThatWasAheadSuppressesNoLaterRefusal`.
