# A rejected order was lost with the disk of a master that was cut from its peer

**Found by:** an independent tester (a model).

**Symptom:** `wabp audit` lacked it, without a gap.

**Cause:** Only the peer got a copy, and the peer's service covered that time.

**Fix:** The master also sends the entry to five substations that it hears, from whose logs both masters merge it. [Copies with receipts](../audit-entries-stored-before-a-test-runs.md) have since replaced that.

No fix exists for a master that reaches no node at all and then loses its disk: all other logs equal those of a master that was dead, which must give no gap.

**Cost:** Five datagrams and entries for each logged rejection.

**Test:** `RejectedOrder.SurvivesTheDiskOfAMasterThatIsCutFromItsPeer`.
