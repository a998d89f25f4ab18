# After a withdrawn and repeated revision, a breaker's block binds its neighbors

**Found by:** an independent tester (a model).

**Status:** Open. 0.7.0 does not have it.

**Steps:** Plan W0's conversion to a diameter, plan the former grid again, and plan the conversion again. Deploy only the last. Block W0_CB2. Going back after `rollout abort` and trying again gives the same plans.

**Symptom:** W0_CB1 and W0_CB3 are blocked too, so both buses read `operator_block` and a bus fault is inhibited. The orders in force list only W0_CB2, and `unblock --breaker W0_CB3` exits with 1.
The entries stay in the registry, so every later block of W0_CB2 does this. No block is lost.

**Cause:** `record_breaker_predecessors()` is transitive, and breakers have no generations. CB3 continues the former line breaker, which continued CB2 and CB3. Their ids return, so CB2 is a predecessor of CB3 while both exist.

**Possible fix:** Give breakers generations, as zones have, or issue a new id to a returning breaker that is a predecessor of present ones. Dropping such entries alone could lose a block that was given two revisions earlier.
The revision oracle should then check that a new block binds nothing else.

**Test:** `Lineage.NewBreakerBlockBindsOnlyItsTargetAfterARepeatedConversion`, an expected failure.
