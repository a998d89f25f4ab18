# After a withdrawn and repeated revision, a breaker's block bound its neighbors

**Found by:** an independent tester (a model).

**Steps:** Plan W0's conversion to a diameter, plan the former grid again, and plan the conversion again. Deploy only the last. Block W0_CB2. Going back after `rollout abort` and trying again gives the same plans.

**Symptom:** W0_CB1 and W0_CB3 are blocked too, so both buses read `operator_block` and a bus fault is inhibited. The orders in force list only W0_CB2, and `unblock --breaker W0_CB3` exits with 1.
The entries stay in the registry, so every later block of W0_CB2 does this. No block is lost. No release had this. One withdrawal was enough for the two line breakers of the former grid to share their blocks.

**Cause:** `record_breaker_predecessors()` is transitive, and breakers have no generations. CB3 continues the former line breaker, which continued CB2 and CB3. Their ids return, so CB2 is a predecessor of CB3 while both exist.

**Fix:** Breakers have generations, as zones do. A breaker whose id returns after it was replaced starts a new one, and each predecessor's entry names the last generation that it replaced. The nodes' rule and the lifting of an inherited block are those that `spec/succession.pml` checks for zones.

Two options were rejected. Dropping the entries of a returned id could lose a block that was given two revisions earlier. A new id for it would change the ids of the former grid although no other was ever deployed.

**Cost:** A block from before the withdrawal still binds all successors. It is listed with them, and each can be lifted.

**Test:** `Lineage.NewBreakerBlockBindsOnlyItsTargetAfterARepeatedConversion`.
