# A wrong clock at the start made a master reject handovers and tests

**Found by.** An independent tester (a model).

**How it showed.** A master that had started an hour ahead rejected them as `superseded` long after the correction.

**Cause.** It ran only actions issued after its start, and kept the start time of the wrong clock. With a clock behind,
it would have run a replayed action from before the start.

**Fix.** The cut-off is kept on the monotonic clock.

**Cost.** None.

**Test.** `OperatorOrderTest.MasterThatStartedWithAWrongClockRunsOnlyActionsFromAfterItsStart`.
