# An abort lost the block that a successor kept

**Found by.** An independent tester (a model), before any release had the code.

**How it showed.** Block a bus. One revision gives it a second section and moves an unrelated line. Run `rollout begin`, deploy, and unblock the first section, which prints that the second keeps the block.
Restore `running/nodes`, and run `rollout abort`. Every command exited with 0, and a fault on the bus then tripped the second section's bay. A separated double busbar did the same.

**Cause.** `InheritedOrderLifter::lift_order()` copied the block to the new id and reversed the predecessor's. The former files do not know that id, and the abort copies only the orders of moved plant.

**Fix.** While the plan's directory has a pending rollout, the command refuses to lift an inherited order if the copy for another successor would not bind the former files. It checks all copies before it signs one.
The alternative, an abort that signs a block on each blocked successor's predecessor, leaves the plant armed between the restored files and the abort.

**Cost.** Such a successor stays blocked until `commit` or `abort`. A command that is given another directory, such as one master's, cannot see the former files; that is the limit of files restored by hand.

**Test.** `StationOrderTest.UnblockIsRefusedWhileAnAbortWouldLoseTheBlockOfAnotherSuccessor`.
