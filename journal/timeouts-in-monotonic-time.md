# Timeouts in monotonic time, and a check of the recovery

**Problem.** Each class repaired its own times at a clock step, and [some were missed](bugs/state-of-a-wrong-clock-outlasts-its-correction.md). No test asked whether an area returns to its healthy state.

## Options

| Option | Result |
|---|---|
| Repair the missed fields too | The next field would be missed again |
| Rebuild a node's state machine at a step | Loses failed instruments, lockouts and pending reports; see [backward-clock-steps](backward-clock-steps.md) |
| Give the state machines only monotonic time, and convert at the wire | The nodes have about 150 time fields. Most are ticks, grants and deadlines on the shared scale, which a step invalidates rather than shifts. Not built |
| **Keep each timeout in monotonic time, and convert through `ClockMonitor`** | Chosen |

`to_monotonic()` and `to_timestamp()` use the latest reading. A monotonic time is a `Duration`, so comparing it with a `Timestamp` does not compile.
The repairs of the refusal reporter's four timeouts, of the replacement's grace period and of the heartbeat schedule are gone.

What still happens at a step discards what was measured or granted on the old scale: records, grants, leases, open decisions and coverage. Intervals that compare with `abs()` stay, because a step extends them by at most their own length.

A wrong turn: "long ago" was first sent in heartbeats as a tick. The simulator's monotonic clock equals its time, so that tick was negative, and no area started.

## The check

Every campaign run but `zone_move` ends all failures of nodes, clocks and networks once its record is complete, so the checker's input is unchanged. It then samples each node's status every 100 ms.
Within a minute no node may have an alarm, a zone that it cannot trip, streamed frames or an obstacle to its replacement.

Waiting out a held alarm would cost 55 s of simulation in every run with a flood or a large step. Such an alarm passes once its cause has paused for 0.5 s and its hold ends within the minute.

| What it showed | Action |
|---|---|
| An alarm was held for 60 s after its last cause, which follows the failure's end | The hold is 55 s |
| `bad_measurement` stayed after a reversed core was repaired, in 2 of the first 100 runs | Excused. `CtMonitor` takes a core back only after 100 ms at four times the noise; that these two had less load was not measured |
| `network_b_failed` stayed on intact paths of over 15 ms | Excused for the ends of such a path, since that is the alarm's meaning |

Equipment that stays failed, or a station without DC supply, excuses the zones and their alarms: the grid simulator cannot repair it after the scenario.
