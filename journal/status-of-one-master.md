# What one master may say about its area

**Problem.** `wabp status` asks both masters, but an outstation, the metrics and a master's own page have only one. [They disagreed with it](bugs/points-are-wrong-with-good-quality.md), with good quality.

## Zones that trip through the peer

| Option | Result |
|---|---|
| Mark a zone invalid while the master lacks a path | True, but the holder's points and `wabp_unprotected_zones` would say nothing for as long as a path is cut, and a gauge has no quality |
| Ask the peer's HTTP API | It may listen only on its own host, and needs a token |
| Report only on request | No traffic in a healthy area, but each cut would turn the points off until the answer came |
| Report each zone's verdict periodically (chosen) | One byte for each zone, in pages of 256, each every 50 ms |

The first version sent datagrams of its own. The simulator draws all losses from one generator, so that changed every seeded run, and one of the first 118 simulation tests lost its precondition.
A page now follows a refusal notice in its datagram, which also saves the send.

A report has the sender's own observations, never what its peer told it, so two masters cannot confirm each other. It replaces only a failure of a path, as the merged status does.
Pages follow the order of the zones, under a digest of their ids. Ids in each page would survive differing files, at five times the size. While the files differ, each master says what it sees alone.

The peer's alarms are not exchanged. So the holder can read `area_protected` while `wabp status` reads `degraded` for an alarm of the standby alone; the standby's own points have that alarm.
Its expected failure is `area.PartialKnowledge.PointsIncludeThePeersAlarms`.

## No holder

A master that sees no holder may be isolated, distrust its clock, or have just resumed. A longer tolerance only hides the last case. The substations' heartbeats already say whether they hear a holder,
so a lone master's `unprotected` needs that report from most of the area's substations. A majority of those that it hears is not enough: the small side of a partition has one.

`wabp status` still reads `unprotected` if it asked the peer in vain. Two observers then miss that master, and scripts for release 0.7.0 expect it.

## After a pause

Invalidating all points would put two events for each of them into a buffer of 32,768 at every stall of the host. Only the points that differ from the sample before the pause become invalid, for one sample.

## Point addresses

An address derived from the zone's id, and a zone whose boundary changes [must get a new id](bugs/two-breaker-sets-during-a-grid-change.md). Addresses from a hash of the name would have moved every existing one.
A new zone now exchanges its `point_id` with the removed zone of the same name and kind. The ids stay a permutation, so a zone that returns later collides with none.
