# One master could invent an order for a restarting substation

**Found by:** a reviewer (a model), by reading.

**Symptom:** A restarting substation applied and logged a `shadow on` that no operator had signed.

**Cause:** To keep a removed operator's orders, it took an unverifiable order from one master that claimed to have seen it at a substation.

**Fix:** It needs a second holder: the other master, or another substation, which it asks directly under their own key. It does not recover through that master meanwhile.

A list of former keys in the configuration was rejected, because files that are edited by hand lack it.

**Cost:** With a removed operator's orders, a lost disk and one master, the recovery takes two more round trips or more, and needs a path to another substation.
Otherwise no message is sent.

**Test:** `RemovedOperatorTest.RestartingSubstationTakesNoOrderThatOneMasterInvents` and `LoneMasterAndOtherSubstationsRestoreAWholeTableToAnEmptyDisk`.
