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
