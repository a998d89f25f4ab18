# "Protected" by a dry run

## Problem

In 0.6.0 a zone read protected unless one of twelve bad signs was present. Each sign repeated one check of the executor at the master, from other data: key fingerprints, the epoch in frames,
measured delays, lists of blocks that a substation could not lift. Eight files of this journal are named for a zone that wrongly read protected. Three cases were still open:

| Case | Why no sign showed it |
|---|---|
| [A mismatch behind two cuts](bugs/cut-hides-the-holders-mismatch.md) | Only the holder compared digests, and it did not hear the substation |
| A path that drops datagrams over 1,000 bytes | Everything that supervises a path is small |
| A misaligned line during a nearby fault | The sign was computed from the latest checkpoints, which then prove nothing |

The list also erred the other way: one zone with other settings made all zones of its substations unprotected. And shadow mode replaced every zone's reason, so an area could not be checked before it was armed.

## Design

The holder sends what a command would carry, the substation passes it through the executor's functions (`trip_preconditions`), and both masters hear the verdicts. A new precondition of a trip shows in the status without further code.

| Question | Options | Chosen |
|---|---|---|
| Which pass counts after a handover? | Only one of the new epoch: every handover then reads unprotected for up to 170 ms, although its faults trip, and a noisy network has several a second. Any under 400 ms old, until a failure | The second. A definite failure, such as other settings, ends a pass at once. A late run, an unproven epoch or a missing record only lets it age, because a command is sent about ten times |
| When is it relayed? | Always, as a command is: three more datagrams for each run. After a missed run, for 1 s | The second. A cut of the direct path never shows as unprotected while the detour works |
| How are keys checked? | Keep the fingerprints, which cost 21 bytes in each heartbeat and miss a far end that computes no tag for this one. One real record in each run, in turn | The second. A process that has just started gets up to eight records at once |
| How is the MTU checked? | Pad the dry run: that tests the wrong direction, since frames are what grows. Pad a heartbeat: a small MTU would then lose heartbeats. An echo of 1,200 bytes every 2 s | The echo, repeated every 100 ms until answered. Eight misses while small datagrams pass both ways raise the alarm. At 1 s it would have added 7% to the idle frames |
| What if frames are slow? | Ignore it: the dry run's deadline starts at its sending. Shorten the deadline by the frames' delay, direct or forwarded | The second; it replaces the standby's estimate of the detour |
| A verdict for each zone in each heartbeat | 5 bytes a zone. The common verdict and its exceptions | The second: 20 bytes when all agree |

A misaligned line is not the executor's concern, so it has a latch at the master, which only undisturbed records change.

A handover is refused while the peer's order state says that it has not recovered.

## What went wrong on the way

- With four records a run, and only after the substation had reported them missing, a replaced substation's zones read `no_timely_path` 305 ms after the replacement. A heartbeat without any result now asks for the records.
- The first latch held only while a terminal was disturbed. All three lines left the list from 240 to 590 ms after the fault's start: a fault that local relays clear late outlasts the direction elements' memory. It now also holds under undervoltage and overcurrent.
- By reasoning, not observed: a relayed dry run every 100 ms would give the clock supervision a steady, one-sided delay. It now ignores a datagram that begins with one.
- An expected failure, a fault beside an open end, began to pass. It ran with 1% loss, and the new datagrams shifted the random losses. Without loss both versions refuse the fault, so the test now runs without.

## Results

`StatusPrediction.ZoneTripsIfAndOnlyIfItReadsProtected` gives an area of 8 substations three lasting failures of 13 kinds, and reads the status 1 ms before each of five faults.

With `WABP_PREDICTION_RUNS=300`:

| Of 1,500 faults | Read protected | Of those, missed | Read unprotected | Of those, tripped |
|---|---|---|---|---|
| 0.6.0 | 987 | 0 | 513 | 154 |
| Dry run | 1,141 | 0 | 359 | 0 |

The random failures did not produce the three cases above, so each has its own test.

Cost, in a simulated idle area of 120 substations over 6 s and its start: 5.0% more bytes (76.8 to 80.6 MB) and 1.7% more datagrams. About half of the bytes are the echoes.

The change was meant to remove more code than it added, and did not: `src/` lost about 520 lines and gained 840. The key comparison, three obstacles of the authority protocol and the lists of remote blocks went.
The echo, the latch and the health beside an inhibition are new functions.

## A lifted block read `orders_unknown`

The load check with the seed 990003 flagged a persistent `orders_unknown`. It was not persistent: the check gives 15 orders a second, and after each unblock the
substation's last verdict, `blocked`, stood until the next dry run. Status took a block that the master lacks for a failure, in 1,080 of 3,169 answers. The zone
read unprotected either way, so only the reason was wrong. For 400 ms after the master's orders change, such a verdict now reads `operator_block`.
Discarding the verdict instead was rejected: the zone would read protected while the substation may still be blocked.

## Left alone

- Relaying for 1 s after a missed run loads the link between the masters just when paths are congested. On paths of 4 Mbit/s, four storms had 346 of 400 faults on time with it, 364 with one relay for each miss, and 363 without dry runs or echoes.
  At 2 Mbit/s the counts were 304, 296 and 309. Single seeds differ by up to 12 in 100, so the evidence is weak.
- The master's own preconditions, its frames and blocks, are still read from its state.
- A path whose delay straddles the deadline reads protected while one run in four is in time.
- The hash of a breaker-failure zone omits its breakers, so the dry run does not compare them.
