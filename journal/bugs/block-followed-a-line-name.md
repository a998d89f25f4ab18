# A revision moved a block to whichever line had its name

**Found by:** an independent tester (a model).

**Steps:** Block L1 (W0-W1). Exchange the names of L1 and L3 (W2-W3) in lines.csv without `--rename`, plan, deploy, and fault W0-W1. Or cut a substation X into L1, keep the name on W0-X, and fault X-W1.

**Symptom:** The planner exited with 0, and the blocked line tripped. After the exchange the block bound W2-W3. No release had this: 0.7.0 refused both revisions.

**Cause:** `match_branches()` took the name alone as an exact match, which also excluded the match by ends. The planner's block check then counted the zone as kept, again by its name alone.

**Fix:** A name matches only if the branch still has all its substations, and the block check refuses a blocked branch unless one successor has them all. So the block stays on W0-W1 in the exchange, and the cut-in is refused.

**Cost:** That refusal, as in 0.7.0. A branch that ends at other buses of the same substations counts as the same, so an undeclared exchange of names between two of those at first still moved the block with the name. A branch now also continues the one that had its buses, so the block binds both lines until one is lifted.
Two circuits between the same buses have nothing but their names, and exchanging those is taken for a correction of their data.

**Tests:** `Lineage.BlockStaysOnItsLineAfterAnUndeclaredExchangeOfNames`, `Lineage.BlockBindsBothLinesAfterAnUndeclaredExchangeOfNamesInTheSameSubstations`, `StationOrderTest.RevisionThatReroutesABlockedLineIsRefused`.
