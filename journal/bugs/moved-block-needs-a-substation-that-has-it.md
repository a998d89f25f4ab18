# A block follows its plant only through a substation that has it

**Found by:** a developer (a model), while fixing [the loss of one disk](moved-block-lost-with-a-disk.md).

**Symptom:** An area is blocked before a rollout. Its masters stop, and every substation that also serves the zone's new area loses its disk. The moved zone trips.

**Cause:** No node that the new area hears has the order, so their state equals that in which none was given.

**Fix:** A master commands a moved zone only once a substation has recovered the former area's orders and offered all of them. It waits only if a substation that it has heard
still serves that area, so a merged area delays nothing. Meanwhile the zone reads `orders_unknown`. An unblock of the new area, given after the move, ends the wait for good.
A starting master is not fit while those offers arrive: with 40 orders in the former area it was otherwise fit 28 ms before it could trip the zone.

A log entry that the former area has been heard was rejected: that area can confirm a block after it, until its masters have their new files.

**Cost:** Moved zones are unprotected if the holder and all substations of both areas have restarted while neither master of the former area runs, or before it has ever run.
In an area of 8 substations, a restarted master recovers after 31 ms and is fit after 63 ms; it has 4 orders of the former area after 37 ms, and 40 after 91 ms.
A substation of several areas sends each master up to one more offer for each area.

**Left open then:** If the master heard no substation that served the former area, and those that came from it had lost their disks, its inputs equalled those of the first start of a plan that was
revised before it was deployed. Only an operator's order could tell them apart. [committed-zone-moves.md](../committed-zone-moves.md) is that order, and replaced this fix and its tests.

**Test:** `MovedZoneTest.BlockHoldsIfNoNodeOfTheNewAreaCanLearnIt` and the four after it. `BlockHoldsIfNoSubstationOfTheNewAreaServesTheFormerOne` is an expected failure.

A second tester (a model) showed that a restarted standby could wait in this way under the status `protected`, after a restart of only the shared substations. A master that waits now raises `orders_unknown`.
A handover to it is still accepted, and its trip tests still pass.
