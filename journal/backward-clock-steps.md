# State from before a backward clock step

## Problem

When all clocks of an area were ahead and are corrected, every node holds ticks from the future. A master discarded its window
trackers once its trusted clock was 2 s behind them, and one test with one fault passed. A storm of 120 faults across the correction
(`whole_area_clocks_ahead_in_storm.toml`), repeated with offsets from 0.3 s to an hour, showed three more defects.

| Offset | Result | Cause | Change |
|---|---|---|---|
| 1.5 s | Two healthy buses tripped | A line had tripped 8 ms before the step. Ticks resumed 1.5 s later without a gap, and the breaker-failure timer saw the load of the reclosed line | A substation discards its trips at a backward step |
| 2.5 s | 5 faults unreported and 9 refused after the clocks were trusted | Substations repeat ticks after a step of 2 s. The master applied the same 2 s when it trusted its clock, 0.7 s later | After a clock fault it discards whatever is ahead of the trusted clock, stored records too |
| 1 h | A fault 10 s later was refused as `window_closed` | A refusal from before the step was logged after it, and its start bounded the peer's trips for the next hour | The bound is limited to the present |

Now no fault is missed from 1.1 s after the correction.

Ticks used to repeat only after a step of 2 s, so a substation was silent for up to 1.3 s after its clock was trusted, and the checker excused that gap. The limit is now 1.05 s,
against the 1 s that the checker allows for recovery from any step. `CorrectedClocks` demands every fault from 1.1 s on, at every offset.

- A limit of 0.6 s would lie within the distrust. It failed `all_clocks_step_back.toml`, the leap second: 14 trips instead of 16, and one fault that the checker found unreported.
- The silence had also kept the masters from bidding, and so the epoch from falling. They now wait for that explicitly.
- Open: after a wrong backward step of all clocks by 3 s, three faults just after the clocks were trusted were refused as `window_closed`. The checker also matched
  repeated ticks to the wrong instant there: it read two timely trips as 3 s late, and one fault as unreported although its line had a refusal at that time.
  Expected to fail: `SteppedClocks.RefuseNoFaultOnceALargeStepIsTrusted`.

## Options

- Resetting all of a substation's measurement state at the step also stops the false trip. It lost 2 of the 16 trips of
  `all_clocks_step_back.toml`, whose faults were present when the ticks resumed, and it would forget a failed CT. Those two trips proved unsafe; see [staggered-steps-tripped-healthy-lines.md](staggered-steps-tripped-healthy-lines.md).
- Discarding trackers at the step itself would also discard them at a wrong step. Waiting for a trusted clock does not, and a
  discarded tracker is that of a restarted master, so no threshold is needed for safety.

## The checker

It matched a tick that a clock showed twice to the instant with the smaller clock error, and so reported four tripped faults as
unreported and counted others as on time. The send time of the window's commands now selects the instant.

The record held a frame's delivery as 32 bits of microseconds after its tick, so a trip under clocks that were all over 35 minutes
ahead was wrongly reported under P1. Version 6 has 64 bits. An added field had also broken the reading of version 5 without a new
version number; a stored record of version 5 is now a test.

## Restarts around a step

Four runs of a fresh mixed campaign violated P4. The first guess was the changes above; both causes were older assumptions.

- In three (seeds 846124, 852045, 856081), a substation's clock had been 0.2 to 1 s ahead, was corrected, and the substation restarted.
  The new process measured the same ticks again. The masters had rightly dropped the first frames, but the recorder kept their
  delivery, and the checker assumed that two frames of one tick are 2 s apart. Both now ignore a frame that arrived over 30 ms, a master's
  limit, before the tick's measurement. Changing only the checker would have left the second delivery unrecorded, and its deadline unchecked.
- In one (848192) the product was wrong. A substation executed a command and restarted with an empty disk. A master that had booted
  4 s behind dated the new log before the window, and took it as proof of `late`. Only a trusted clock now dates a log, and a window
  from the future, the same error after a backward step, is never proven late.
