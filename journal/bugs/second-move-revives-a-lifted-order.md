# A second move revived a lifted block of an area

**Found by:** an independent tester (a model).

**Symptom:** An area was blocked for one tie line's move, unblocked, and blocked again for another's. The first line then read `operator_block` too, until either area was unblocked.

**Cause:** The second block had the unblock's revision and replaced it, so the first block had no reversal in the table.

**Fix:** A table keeps each revision's latest reversal beside a later block. Revision 0 needs none, so the tables of a plan without moves are unchanged.

Now only a reversal ends an inherited order, and only that of the order's area or of a later owner. Any later order of any owner did before, even the unblock of an area that
the zone had yet to leave for the blocked one, which armed it. An independent tester (a model) showed that on real processes too.

**Cost:** Up to two more orders in a table for each revision that moves a zone.

**Test:** `MovedZoneTest.SecondMoveRevivesNoLiftedBlock`, `ReversalOfAnEarlierOwnerLeavesItCovered` and `TablesAreEqualForEveryPermutationOfAnAreasOrders`.

**Later:** [committed-zone-moves.md](../committed-zone-moves.md) replaced the inference of a zone's history, and the tests that depended on it.
