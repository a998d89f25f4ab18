# A block of a breaker's failure from 0.7.0 covers one direction

**Open.** Release 0.7.0 has it too, and the fix for new orders does not reach stored ones.

**Found by.** An independent tester (a model).

**How it shows.** With 0.7.0, run `block --zone "breaker of CB2"` on a middle breaker, and upgrade every node. The status lists the block, and "breaker of CB2 (reverse)" is armed.

**Cause.** Only `run_order_command()` knows the other direction, and it signs a second order. Release 0.7.0 signed one.

**Workaround.** Give the order again, as the changelog's upgrade steps say.

**Possible fix.** Let `covers_breaker()` bind both directions.

**Test.** `StationOrderTest.SingleStoredOrderOnABreakersFailureCoversBothDirections`, an expected failure.
