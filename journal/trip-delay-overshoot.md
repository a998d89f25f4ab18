# A delayed zone tripped faults that main protection had cleared

## Problem

The class `backup_duty` clears a fifth of its faults around the end of the delay. Its first run (30 seeds, 1,542 faults, delay 100 to 256 ms) showed:

| Symptom | Cause |
|---|---|
| Trips at 101 ms of faults that had ended at 86 to 99 ms | The phasors hold a current for a cycle. The test of the instantaneous differential compares with a reference that is as old as the delay, and buses have none |
| 22 `late` rows with `not_persistent` | The same decisions, where an interlock noticed. Some ends tripped and others did not |
| Every single-pole clearing read `refused` | `cleared_by_main` needed all positions open |

Reading the rule showed two more. The delay counted from the window's start, which is up to 32 ms early during another fault. And the records' checkpoints
reach back over a short dead time, so a reclose inherited the first fault's expired delay.

## Options

| For | Option | Verdict |
|---|---|---|
| The early start | An exact start in the records | Rejected: the window's identifier must not depend on which frames arrived |
| | The master counts from the first operating tick that it saw, at most 32 ms after the start | Chosen. It only delays a decision, so substations verify the same rule as before |
| The overshoot | No trip once the positions read open | Rejected: a wrong position would block a trip, and single poles show none |
| | Hold while the differential has fallen by 8% within 8 ms | Chosen. It needs no input. A stuck breaker's trip waits up to a cycle after the other end has opened |
| Partial trips | Skip the interlock for a delayed zone | Rejected: through faults now last 100 ms, and saturation can make checkpoints look faulted |
| | Decide on evidence that is persistent by itself, for up to 20 ms | Chosen. All ends then trip or none. It adds up to half a cycle |
| The reclose | Mark old checkpoints at each closing | Rejected: an evolving fault on an idle pole would change its past |
| | A fault after three healthy checkpoints has its own window | Chosen. It cannot apply without a delay |

The hold and the persistent evidence together took `late` from 22 of 1,542 faults to 2 of 2,456. They were not measured apart.

## Recognizing a clearance

The first version required that no closed end with an overcurrent had lost its voltage, because another fault can take a fault's current. That refused single-pole
clearing on radial lines, whose far bus loses the phase: 5 of 1,542. One end with a dead pole and a live bus now suffices. Letting the proof wait for
another fault to end reported a masked bus fault as cleared 22 ms too late, which the checker caught, so the proof must come within 38 ms of the delay's end.
A single-pole clearing during another fault on the same phase nearby still reads `refused`.

## When a fault began and ended

The timer took the first tick that was not healthy for the fault's start, and the first healthy one, less a cycle, for its end. Fresh seeds, areas of 5 to 8 substations, and 160 runs with saturated CTs and adjacent faults showed each to be wrong:

| Case | Wrong result | Rule |
|---|---|---|
| A weak fault reads healthy 16 ms after its end (seed 9026) | `cleared_by_main` after 123 ms | The fall of the differential is extrapolated to 0 |
| A restarted master sees the last 20 ms of a fault (830099) | `cleared_by_main` after 497 ms | After a gap, the checkpoints date the onset. The pickup's `since` was tried first, and refused 3 of 917 clearances that followed a switching |
| A stuck end with a weak infeed, masked by another fault (850105) | `cleared_by_main` after 495 ms | A closed end without voltage is exempt only if it has no current at all |
| An external fault saturates a CT, and the zone's own fault follows within the window | A trip 23 to 91 ms early, in 3 of 40 runs | The delay counts from the last tick that did not operate. If the window closes first, the fault is refused |
| The same, cleared by main protection | A row dated 100 to 140 ms early, in 2 of 40 runs | The fault starts where it operated, or where its differential last doubled. The earlier refusal then stays |

On 300 campaign runs (14,659 faults) the rules for masked ends and earlier mismatches, in their first form, turned 3 trips and 37 clearances into refusals.
A single-pole clearing during another fault on that phase stays `refused`: a closed pole without voltage has no current either.

With a delay of 100 ms and faults 450 ms apart, all 917 that main protection cleared read `cleared_by_main`, and the other 83 were tripped on time. A loss of 0.1% added 10 `missing_frames` rows.

**Open.** In `backup_duty` seed 910157, a transformer's fault of 29 ohm that lasted 68 ms, during two others, has no row. It was not traced.

## Two faults found on the way

- After a reclose, a reference from the first fault made the same current no change. An end with a disconnector then latched "not coupled", and refused the reclose. An open terminal now drops its old references.
- On the pilot grid every fault beside the 220 km line with a reactor gave that line an `unexplained_differential` row, with or without a delay. The reporter took the
  ends' active power for a shunt's, and that includes the through fault's series losses. It now also projects the sum of the currents, and takes the smaller.

## The simulator's open pole

A series source in a closed switch would subtract impedances that agree to 12 digits. The breaker is instead open in all three sequence networks,
and its two closed poles are short circuits across it, solved with the faults. The test compares it with the textbook's open conductor.

## Traffic

Every picked-up terminal of a delayed zone used to send each frame at once. In the storm of `bench/backup/storm.toml` a delay of 100 ms then raised a master's datagrams from 30,000 to 73,000 a second,
and its traffic from 103 to 243 Mbit/s. Since only the ends of a faulted line and its neighbors do so, the same delay adds 8% and 20%; see docs/backup-duty.md.

## Traffic in a storm, by delay

As the manual stated it at 4ae4ff9c.

`wabp simulate bench/backup/storm.toml`, seed 21: 200 faults in 120 substations. Each master receives:

| Delay | Frames/s, peak | Datagrams/s, mean (peak) | Mbit/s, mean (peak) |
|---|---|---|---|
| 0 | 120,000 | 22,600 (26,000) | 69 (81) |
| 100 ms | 120,000 | 24,400 (28,500) | 83 (98) |
| 256 ms | 120,000 | 26,600 (31,800) | 101 (123) |
