# Zones with several breakers at an end

## Problem

The rule assumed that a terminal is one CT, one breaker and one bus: the bus's VT gives its direction, and the bus's sum supervises its CT. In a ring
or a breaker-and-a-half station, a line ends between two breakers, the middle CT bounds two lines, and no sum exists around that node.
Stored configurations, hashes, logs and orders had to keep their meaning.

## The data model

| Option | Result |
|---|---|
| Sum an end's CTs into one terminal | Needs no change, but a textbook relay on summed CTs tripped in 199 of 1,008 transient through faults |
| Separate ids for CTs and breakers, and a sign for each member of a zone | One record would serve two zones. But a record is compensated for its element's ratio, angle and charging, and its direction and trip latch are relative to that element. Nearly every field would have been doubled |
| **A terminal is an oriented CT; a shared CT has two** | Each terminal stays in at most one branch and one bus, so the decision engine, windows and wire did not change. The second is derived in the substation. It costs one more record for each shared breaker |

A breaker's id is that of its first terminal, so a block covers both sides. Each terminal keeps its own breaker-failure zone, and the timer runs in the one that
bounds the tripped zone. That stage already verified one tagged remote record at a far end, so the far ends of two lines needed only more tags. The far end of the
neighboring line can belong to another area and have no terminal in this one. It sent no frames, so two-area grids never became protected; it now sends empty ones.

Treating the CTs as the ends of a tapped line was wrong in three places, each found by reading:

- Two CTs halve a through current, and with it the restraint. The restraint is now the largest of the CTs and the ends' sums.
- The fit for clock errors rotated each CT by itself, which can explain a real fault with a bay's load. It now rotates sums, unless merging units differ.
- The midpoint voltage used one CT's current, and the dead bus behind an open breaker left the alignment unknown.

With one core, the check of a CT needs the bus sum and the impedance between two CTs. Neither exists here, so such zones refuse, and status says so.

## Disconnectors

A stub zone that a position switches on would trip under load if that position were wrong. So the whole line's sum always decides, and positions only remove
breakers from the decision. A side that feeds the fault always trips.

That covered a position that wrongly reads open. One that reads closed too long made a stub fault trip the far bay: 9 of 15 runs of `station_failures`
(seeds from 200) violated P6. A disconnector that no current has passed is now unproven, and each side must feed the fault, or the zone refuses. No run of 18
(from 400) then violated it. Two of 40 further runs did, because a saturated through current looked like infeed; an end that has passed a change through now counts only while its CTs are linear. The first tick of a weak infeed is under the noise, so the rule waits instead of omitting that end.

A position that wrongly read open on an idle line then left a far breaker out in 1 of 40 runs (from seed 6000): the decision came after 1 ms, before that end's infeed showed.
A decision that omits an end now waits 8 ms, which stub faults pay.

The substation of a failed breaker cannot know a far disconnector:

| Option | Result |
|---|---|
| Omit the far end if the line takes only its charging current | Built. It omitted a connected, idle far end twice in 300 faults with no failed instrument |
| Add the far records to the stage's evidence | The neighboring line's records may go to another area |
| **The far end answers `isolated`** | One new verdict. The decision still lists its breakers |

## Saturation

In an internal fault, one CT of a bay usually carries 1 to 10% of the current outwards. That set the flag for an external event, and saturation of any other CT then
blocked the zone or its interlock. The same 300 faults (`stations`, seeds 300 to 323, 6 or 7 substations; a fifth saturate CTs, and many overlap):

| Change, cumulative | On time | Late | Refused |
|---|---|---|---|
| None | 278 | 17 | 5 |
| The loss is at most the outflow, if the outflow's CTs are linear | 285 | 11 | 4 |
| An idle or rising CT at a junction is not blocked; an end's linear CTs count by their sum | 291 | 8 | 1 |

The last row also includes an unrelated change of the interlock. On transient waveforms these gained little, because every reading is distorted for a cycle, and a junction then has only one sign of
linearity. A CT whose matching cores have stayed within its rating now bounds the outflow too. Of the 552 real close-in faults of `emt_run.py bays --seed 47001`, 535 then
tripped, 14 were withheld and 3 refused; half of that set had given 254, 12 and 10 before. None of its 1,008 through faults tripped.

Fresh seeds, before the wait of 8 ms: 341 of 352 faults on time without failed instruments (from 5000), and 457 of 519 with one (from 6000), with no healthy trip and no unreported fault.
With it, and a later change of the interlock: 230 of 236 (from 9000) and 327 of 378 (from 9500), with no violation. With a quarter of the CTs on one core, 119 of 167 faults were refused.
The aim of 99.9% is missed under this campaign's saturation and overlaps.

## What remains

- A wrong position on an idle line added or omitted the far end. [The ends' voltages now decide](wrong-disconnector-positions.md).
- Four records with 11 checkpoints make a command of 1,328 bytes, so a tapped line between three bays has a trip delay of at most 128 ms.

## Blocks of a middle breaker

The check under load found that `wabp block` of a breaker between two branches applied the block, but ended with `moved`. The client demanded a bus zone with that breaker before it believed that no other area can trip it.
It now accepts two zones of any kind. Blocks of all eleven breakers of the breaker-and-a-half and double-busbar examples were confirmed on real processes.

The breaker of a feeder at a line's own node bounds one zone only, and so ended with `moved` too. Comparing that zone's breakers with those of the breaker-failure zone does not suffice: a bus with a single breaker, whose
zone no master runs in the middle of a rollout, gives the same sets. The planner therefore marks such a breaker (`is_junction_feeder`). `BreakerOwners` tests both cases.

The same run gave a false P7: the checker kept one order for each time of issue, but the block of a breaker that two areas trip is two orders.

## Details at 4ae4ff9c

From `docs/fault-rule.md` of that commit.

### Ends with several breakers

A *terminal* is a CT with an orientation, so a middle breaker has two, each compensated for the element in front of it. The node at which a branch
ends without its own CT is a *junction*. It has no bus sum, and its CTs count as those beside an unmetered feeder. A zone with such an end, a
disconnector or a third winding trips only with two cores in every CT.

- The restraint is the largest current of any CT, or of any end's sum. Clock errors and taps are bounded for the sums.
- A bay can pass current through the zone of a faulted line. If each CT with such an outflow is linear, or has stayed within its rating, saturation
  of the others raises the threshold only by that outflow.
- A change at a junction without a voltage disturbance counts as the failure of both cores.

A disconnector's position never decides whether a zone is faulted, only which of its breakers trip. An end is *idle* once its currents have summed to zero
for 20 ms, until they have not for 1 s.

| The disconnector | Result |
|---|---|
| Is not idle | It counts as closed |
| Is idle, and reads open | Only the sides that feed the fault trip: the stub, or the element with its other ends. Each other side must be open, have an open disconnector too, or after 8 ms see under 88% of their change of voltage; otherwise the fault is refused |
| Is idle, and reads closed | The zone trips once each side with a closed breaker feeds the fault, or has no other source of voltage. Otherwise the position may be wrong, and the fault is refused |

In a breaker-failure stage, the far end of such a branch decides. It trips if current has passed every disconnector, or if the branch is its only source of voltage. It answers
`isolated` if one reads open, and a second one, its own open breakers or its higher voltage agree. Otherwise it answers `position_unproven`; within one substation, the stage is refused.
