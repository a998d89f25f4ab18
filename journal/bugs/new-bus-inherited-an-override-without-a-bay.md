# A new bus inherited an override without taking a bay

**Found by** the revision oracle, seed 31129.

**Symptom.** One revision gave a line listed breakers, one to its former bus and one to a new bus. The new bus took the former one's trip delay of 0 instead of the default of 100 ms. The planner said so in its list of changes.

**Cause.** Both breakers continue the line's former one, and overrides followed every such pair, as blocks do.

**Fix.** An override follows only a bay that has left its bus. Blocks still follow both, which is the safe side for them.

**Test.** `DeviceIdentity.ANewSectionInheritsNoOverrideThroughABayThatStaysOnItsBus`.

## The oracle's own error, seed 31146

A line was replaced by one with the same ends, which took its blocks. The oracle also expected those on a further line that a later revision added at one of the ends, because it kept the removed line's bay free for ever.
It now counts the bays as taken by a line with the same ends, after it has checked that this line has the blocks.
