# Concurrent blocks stalled the status

**Found by.** An independent tester (a model).

**How it showed.** With 250 blocks posted at once, `wabp status` got no answer from either master.

**Cause.** Each accepted block slept for the command deadline on the only HTTP thread.

**Fix.** Orders have a thread of their own, and a timer delays the answer. A master tracks 256 orders instead of 64, so
that none of a burst loses its confirmation.

**Cost.** One more thread in a master that has received an order.

**Test.** `AdminService.BlockThatAwaitsItsAcceptanceDelaysNoStatusAndNoOtherOrder`.
