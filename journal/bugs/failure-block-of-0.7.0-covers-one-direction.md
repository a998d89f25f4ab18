# A block of a breaker's failure from 0.7.0 covers one direction

**Fixed within one area, and open between two.** Release 0.7.0 has it too.

**Found by.** An independent tester (a model).

**How it shows.** With 0.7.0, run `block --zone "breaker of CB2"` on a middle breaker, and upgrade every node. The status lists the block, and "breaker of CB2 (reverse)" is armed.

**Cause.** Only `run_order_command()` knew the other direction, and it signs a second order. Release 0.7.0 signed one.

**Fix.** `OrderTable` applies a block or shadow mode of either direction to both, and the status shows that. `covers_breaker()` is unchanged, because the lifting of inherited orders would take the other direction for a successor.

**What remains.** If the two lines of a middle breaker belong to different areas, so do its directions. The masters and far ends of the second area never get the first area's order. The breaker's own substation has it, but could withhold only its own
breakers. The status would then read blocked while the far ends still trip. If it passed the order on instead, it would have to pass on the reversal too, which is the inference that [rollouts replaced](../committed-zone-moves.md), and the second
area's files of 0.7.0 do not name the first direction. Neither was built. Give the order again, as the changelog's upgrade steps say.

**Tests.** `StationOrderTest.SingleStoredOrderOnABreakersFailureCoversBothDirections`. `SingleStoredOrderOnABreakersFailureCoversItsDirectionInAnotherArea` is the expected failure.
