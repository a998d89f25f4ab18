# Missing confirmations read as a fault in every zone

## Problem

A substation cannot tell a fault on its line from one beyond it. It waits for a master to confirm each pickup, and otherwise refuses the zone as `no_holder`. On busy hosts and narrow paths the history
filled with such rows for healthy zones, although both masters had received every frame.

## Trace

A storm of 100 faults in 5 s on 60 substations, simulated, with the reporter's state printed at each refusal on paths of 2 Mbit/s.

| Cause | What happens |
|---|---|
| Congestion | Each traced refusal came 340 ms after its pickup, with no heartbeat of a holder since the pickup. The standby confirms only after 500 ms, because it defers its own refusals. Neither master's run of frames had a break |
| A stall of both masters for 130 ms | The silence of 105 ms refuses every pending pickup at once. The masters then read their queues, and report on all of them |

I had expected broken runs of frames, which no trace showed. The refusals on real machines were not traced; a stall of either side's host gives the same silence.

## Options

| Option | Result |
|---|---|
| Wait longer, about 2 s | On paper. A substation that crashes meanwhile turns a fault's row into a gap, and a longer one-way cut still gives the rows |
| Log a gap or one row for the substation | On paper. With both masters down, the faulted zone would have no row |
| Withdraw the refusal when a confirmation arrives late | On paper. It needs a new stored entry and must hold back the substation's coverage. It fails if the confirmation never arrives |
| Let the masters' coverage supersede the refusal at query time | Chosen |

A master's coverage entry says what the lost confirmation would have said: its log holds the report of every fault that this substation saw. So a query omits a `no_holder` entry whose whole window the masters cover.
If their logs are lost, so is their coverage, and the row is back. No stored format changes, and logs of 0.5.0 and 0.6.0 gain too. The substation still writes at once, and the refusal still forbids a later trip.

A wrong clock can date a refusal into covered time. A substation that distrusts its clock, or repeats ticks after a step, therefore gives the reason `bad_quality`, which nothing supersedes.
At first a date that the substation had corrected counted as reliable. Seed 137 of `staggered_steps`, in which all clocks step back by 1.7 s, then lost a fault's only report.
Logs of earlier releases lack this distinction, so such a row of theirs can be omitted.

The checker no longer accepts a superseded refusal as the report of a fault. It still calls one needless in a simulated run in which no datagram of a master to that substation was dropped.

## Results

`no_holder` rows of `wabp decisions`, on the same logs of 0.6.0:

| Run | Before | After |
|---|---|---|
| Paths of 4 Mbit/s | 22 | 0 |
| 2 Mbit/s | 45 | 0 |
| 1 Mbit/s | 102 | 7 |
| Both masters stall five times for 130 ms | 1,128 | 0 |
| Both masters are down for 1 s | 755 | 720 |

New runs of the first four had no such row and no violation of P4, where 0.6.0 had 4 at 2 Mbit/s and 79 at 1 Mbit/s. That comparison includes other changes, such as the priority of heartbeats with a dry run.

## Left alone

- With both masters down, each picked-up zone keeps its row, because any may be the faulted one.
- A master refuses each disturbed zone whose frames it lacks, and names the substation: about 250 rows at 2 Mbit/s.
- A live query can list a row before the masters' coverage has reached it, and omit it later.
- At 2 Mbit/s and less, some decisions had not reached the peer's log when the run ended, which the checker reports under P3. Release 0.6.0 does the same.
