# A log from a diverged copy of a plan blocked a parallel circuit

**Found by:** an independent tester (a model).

**Symptom:** Two copies of a plan each added a line between the same buses. After the second copy was deployed, the block of the first line held on the other.

**Cause:** An order named only its target's substations, and one of 0.5.0 not even those. The other circuit looked like a renamed one.

**Fix:** Plant that a revision adds gets a `plant_tag`, a hash of its first name and its buses, which survives a rename. An order carries the tag, and is not in force on plant
with another. One of 0.5.0 is never in force on tagged plant, whose files that release cannot read. A node refuses its log if the logged plant still exists with another id or tag,
because the block would lapse.

A hash of the current name was rejected: a rename by hand would have lifted the block.

No fix exists for copies that 0.5.0 itself revised. It recorded no rename, so the logs and files of "Twin was renamed Triplet" equal those of "another copy added Triplet".
Release 0.5.0 confirms this on `examples/small-grid`: both histories give byte-identical plan directories, also after each has then added a new Twin. The block belongs on
Triplet in the first and not in the second, so no reader is right in both, and refusing the log would stop the nodes of all plant that 0.5.0 renamed.
The block stays on the id, and the status names the plant. An area that has only the bus of a tie line's breaker does not know its tag either.

**Cost:** 5 bytes an order.

**Test:** `DivergedPlan.*` and `OrderDistributionTest.LoggedOrderOfADivergedCopyBlocksNoParallelCircuit`.
