# A second move revives a lifted block of an area

**Found by:** an independent tester (a model).

**Symptom:** An area is blocked for one tie line's move, unblocked, and blocked again for another's. The first line then reads `operator_block` too, until either area is unblocked.

**Cause:** The second block has the unblock's revision and replaces it, so the first block has no reversal in the table.

**Fix:** None tried yet. A table would have to keep each revision's latest reversal beside its latest order.

**Test:** `MovedZoneTest.SecondMoveRevivesNoLiftedBlock`, an expected failure.
