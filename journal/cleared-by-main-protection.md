# Each clearance by main protection read as a refusal

## Problem

With a trip delay of 100 ms and main protection clearing in 70 ms, every fault read `refused contradictory_evidence`, and
raised the refusal alert. The rule gives no window while the delay runs, so the only candidate came from the decaying
phasors after the clearing. The row was dated up to 74 ms after the inception. The COMTRADE export began 128 ms after it,
and 84 ms after it for a delayed trip, because a master kept only 64 ticks of records.

## The outcome

| Option | Verdict |
|---|---|
| No row | A backup that is silent about a fault cannot be told from a blind one |
| A new type of log entry | Coverage, finality, replication and grouping would each need a second path |
| The rule returns a candidate while the delay runs | A substation runs the same rule for its suspects, and the peer's notices would announce every delayed fault |
| A refusal with a reason of its own, which the history shows as an outcome | Chosen |

The master replaces the candidate when complete, usable records show all breakers open within the delay of the first
unhealthy tick. It falls back to the ordinary reason if a mismatch outlasts the phasor filter, as behind a position that
is wrongly open or after a reclose. An earlier candidate or refusal of the zone also keeps its reason. The checker
compares each such row with the true end of the fault.

On the pilot grid, 18 of 18 faults that had read `refused` now read `cleared_by_main`, one row each, dated within 2 ms of
the inception.

**Limits.** It needs position inputs and all three poles open.

## The trace

| Option | Verdict |
|---|---|
| A deeper record store for zones with a delay | Whole records: about ten times the memory of the chosen one, on the decision path. Refusals and buses would still lack their inception |
| Capture at the pickup, and hold until the window is known | A second state machine beside the tracker |
| The trace recorder keeps 512 ticks of currents and flags itself | Chosen: one hash lookup and 32 bytes for each record |

Bus traces were empty before, since the store kept 8 ticks of a local zone. A refusal now logs two entries a terminal
instead of one, and none for a terminal without records.

## Later stages

A report read "2 / 2 on time" and "refused (0)" with two refused stages, because only the first stage was counted. The
summary now counts later stages beside the faults rather than among them, so the share on time keeps its meaning.
