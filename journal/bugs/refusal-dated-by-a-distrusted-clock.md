# A substation dated refusals by a clock that it distrusted

**Found by** an independent tester (a model). One substation's clock was an hour ahead during a fault. Its refusals stood above every trip of
the next hour, and then read as faults of that time.

**Cause.** The refusal took its window and its final time from the clock, even after a step.

**Fix.** Both are dated without the steps since the clock was last trusted, if these sum to 1.05 s or more. A smaller step keeps the
clock's time, which is that of the frames that the masters may still judge.

**Cost.** If the step was a correction, refusals keep the former time until the masters confirm it, normally for 0.7 s.

**A wrong start.** Such a substation has seen no step. It uses the age of the masters' authentic heartbeats, which it drops as stale, less an assumed delay of 5 ms.
An age of under 5 s may be a queue, and is ignored.

**Test.** `HistoryClock.SubstationDatesARefusalWithoutItsDistrustedStep`, `SubstationThatStartsWithAWrongClockDatesARefusalCorrectly`.
