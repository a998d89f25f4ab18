# A block follows its plant only through a substation that has it

**Found by:** a developer (a model), while fixing [the loss of one disk](moved-block-lost-with-a-disk.md).

**Symptom:** An area is blocked before a rollout. Its masters stop, and every substation that also serves the zone's new area loses its disk. The moved zone trips.

**Cause:** No node that the new area hears has the order, so their state equals that in which none was given.

**Fix:** None yet. A moved zone would have to stay blocked until its area has logged that it heard the former area's orders. That would leave it unprotected
whenever the former area is gone, has never run, or has had its logs moved away.

**Test:** `MovedZoneTest.BlockHoldsIfNoNodeOfTheNewAreaCanLearnIt`, an expected failure.
