# The planner checks each CT's accuracy class

**Problem.** A [swing trips](bugs/power-swing-tripped-bus.md) a zone whose CT saturates at about its rated current, and [large undeclared plant](bugs/undeclared-plant-tripped-its-zone.md) trips
its zone. Each bound that was added for such a waveform slowed real faults, and some of these readings equal a fault's for all time. Every differential relay has the same two conditions. So they are now stated
as what an installation must provide, and the one that input data can show is checked. The rule, its shunt bound and its tests are unchanged.

**A CT of a measuring class.**

| Option | Verdict |
|---|---|
| A warning | Rejected: the zone would be armed by default |
| Leave its zones out of the nodes' files | Rejected: the status would not list them, and their faults would have no row. The breaker-failure stages around them would still read that CT |
| A disarmed flag in the zone's configuration | Not built. It is a third kind of inhibition beside blocks and shadow mode, in masters, substations and the checker, for an installation that has to be rewired anyway |
| Refuse the input, naming the row and both zones | Chosen. An edited plan.json is checked too |

The cost is that one such CT stops the whole plan. A CT of unknown class is armed and listed: MATPOWER and PyPSA have no such column, and no plan of 0.6.0 has a class.

**Spellings.** A cell is split into tokens, and each must be known. Searching the cell for a protection class would accept `not 5P20` and `0.2S/5P20`.

- `0.2S/5P20` may be one core with two ratings, or two cores of which wabp reads either or both. It is refused as ambiguous.
- `0.3B1.8 C800` is accepted, because IEEE C57.13 rates one winding for both duties.
- `1`, `3` and `5` are measuring classes, so ratios (`2000/1`), burdens (`5 VA`) and parameters (`Rct=5`) are consumed first.
- 10P is accepted, since it is linear. Its ratio error of 3% exceeds the 1% that the simulated instruments have; that was not tested.

**Tests.** `CtClass.*`, `PlannedCtClass.*` and the fuzzer `ct_class`.
