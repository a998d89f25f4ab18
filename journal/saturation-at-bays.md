# Faults of listed stations that did not trip

## Problem

Without any failed instrument, 2.1% of the faults of `stations` were late or refused; the goal is 0.1%. A fifth of that class's faults saturate two CTs, and about half follow another fault within 0.45 s.

## Changes

Seeds 360000 to 360059 (1,314 faults) were traced and tuned on.

| Change | Late | Refused |
|---|---|---|
| After the [checks of positions](wrong-disconnector-positions.md) | 13 | 11 |
| The interlock bounds a saturated CT by its own outflow | 2 | |
| A double busbar keeps the selection of the ticks before the saturation | | 5 |

The two were run together; one acts only on late faults and the other only on refused ones.

**The interlock.** With a nonlinear CT it allowed five times what all terminals but the largest had read. At a bay those are infeeds, so the bound exceeded any fault. If every CT was linear at the decision and the differential
has kept its sign, a CT that its infeed saturated must leave saturation to pass an outflow, and that shows. The bound is then five times that CT's own outflow. It needs records without a gap of three ticks.
None of 1,500 pulses and none of 504 transient cases on bays (seed 36001) tripped a healthy zone with it.

**The busbar.** The selection was right in the first three ticks, but the zone's differential operated only after the coupler had saturated. A selection now holds for a cycle if every bay fed it.

**Wrong guess:** that this reached 99.5%. Fresh seeds (362000 to 362149, 3,298 faults) gave 98.2%, because the remaining kinds are many and rare.

## A healthy trip without a failure

Seed 362116 tripped a far bay for a stub fault. An end's infeed was its change since the last undisturbed tick, and overlapping faults had kept it disturbed since before its breakers closed. The line's charging current therefore read as a
standing infeed, and the saturation of a through current then completed the evidence. The reference is now the oldest checkpoint, as for directions. An infeed that linear CTs have shown for two ticks also outlasts their saturation,
and saturation in another phase no longer hides it.

A first version of the tie's proof distrusted every distorted CT. It gained four faults and lost six, because a small current that a fault stops counts as collapsed. A CT with two signs of linearity is trusted again.

## What stands in the way

The 62 misses of those 3,298 faults, before the last changes, in approximate counts. Nearly all follow another fault or a switching within 0.45 s.

| Kind | Faults | Why |
|---|---|---|
| A transformer, late or refused | 17 | A through bound from the earlier event blocks it for a cycle, because that event could cause inrush. Its CT has saturated by then |
| A double busbar's selection | about 13 | A tie beside saturated CTs, or an idle bay beside a coupler with little load |
| A bus differential that an earlier external fault still blocks | about 9 | The same on single buses |
| A second fault of a double busbar during the first | about 5 | The zone has one window at a time |
| A stub, or a line with an open disconnector | 11 | The proof by voltages needs 8 ms, and a CT saturates sooner; or the earlier fault is in both ends' references |
| Other lines | 7 | A CT that the earlier fault saturated |

Each is a bound that keeps a through fault from tripping. None was weakened without a transient test that could show the cost.

## A second classification

Seeds 5100000 to 5100199 had 76 misses in 4,473 faults (98.3% on time). Each was replayed with a trace of its zone's records and of the busbar's selection.

| Kind | Misses | After | Why |
|---|---|---|---|
| A line or transformer is decided, but the interlock withholds it once a CT has saturated | 18 | 3 | See below |
| A bus differential that an earlier external fault still blocks | about 14 | The same | Mostly beside a closed bay that reads nothing after an overcurrent. That equals a CT which a DC offset blocks, with a new external fault behind it |
| A double busbar with an idle bay and an unloaded coupler, or a tie beside saturated CTs | about 13 | 4 more | Two sets of breakers fit. The 4 came with the [later checks of ties](wrong-disconnector-positions.md#two-more-findings), and were not traced |
| A line with an open disconnector | 12 | The same | The proof by voltages needs 8 ms, and a CT saturates in 4; or an earlier fault is in the references |
| A transformer after an external event | 10 | The same | In 8, one end omits its inrush bound while another holds a through bound, which blocks the zone until a CT has saturated |
| A bus is decided, but withheld | 7 | The same | Not traced. Each follows another fault within 0.31 s |
| Other lines | 2 | The same | |

**The change.** The interlock bounds a saturated CT by its own outflow only while the differential keeps the sign that it had at the decision. But a decision at the second tick often rests on the end of a short first half wave.

| Step | Misses that the traces showed it to concern |
|---|---|
| The sign is taken again at each tick at which every CT is linear, or feeds the differential by more than its load | About 14 |
| A CT's own infeed is no outflow, although a bay passes a current through the zone beside it | 3 of those |
| A saturated CT also loses its load, which is no outflow | About 5 |

The three were run only together: 25 late faults became 10, and 98.5% were on time. `MeasuredSaturationTest` has a case for each. The two healthy trips of 6,400 [aimed pulses](bugs/pulse-at-an-onset-tripped-a-transformer.md) do not depend on them.

**What stands in the way.** 99.9% allows 4 misses in these faults, and five kinds each have 7 or more. The four that were traced are states that a healthy zone can also produce, with the simulator's CTs that saturate after 4 ms at half of any fault's current.
Releasing the bus's block when every CT feeds would have gained few of its 14, because of the idle bays, so it was not built.
