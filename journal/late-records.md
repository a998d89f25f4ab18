# Late records disprove a refusal

## Problem

With [a peer's coverage](peer-coverage.md) in place, six runs on 32 noisy machines still listed up to 914 refused windows of healthy zones. A scratch program joined each with the recorded stalls, kills and coverage entries.

| Cause | Storm 1101 | 1102 | 1103 | Mixed | 40 host kills | The same, fixed lease |
|---|---|---|---|---|---|---|
| Faults | 800 | 800 | 800 | 1,316 | 1,220 | 1,220 |
| A. Both masters refused, and both cover the window | 14 | 509 | 267 | | | 55 |
| B. The missing substation's host or feed stalled, within 1.5 s of a master's kill | | | | | 37 | 736 |
| C. The peer had the frames, but the zone has a trip delay | | | | 12 | | |
| D. No stall of the substation, and a master died or started near the window | | | | | 14 | 41 |
| E. No stall of the substation, and the peer was down | | | | | 2 | 32 |
| F. The substation lost samples, so no master covers it | | 113 | | | | 18 |
| G. A substation's `no_holder` that the masters do not cover | | 19 | | | 11 | 32 |
| Other | | 1 | | | | |
| All | 14 | 642 | 267 | 12 | 64 | 914 |

In 688 of the 845 cases of A, the record shows at least 40 ms of stalls at the missing substation, or a stall of its feed. The coverage is unbroken, so the frames were late and not lost.
The `RecordStore` pairs ticks that arrive within 64 ms, and the window had closed by then anyway.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Omit a refusal that both masters cover | Wrong: a refusal is the only report of a real fault beside a stalled substation, and that is covered too |
| A late quiet interval of the stalled substation | In a storm it picks up on other faults, and an end without infeed can stay quiet during its own |
| Let a later healthy tick cancel the candidate, as it does within the window | After a fast reclose the zone is healthy again |
| Refuse later | Changes when a refusal is final, which the peer's trips rely on |
| A larger `RecordStore` | It is on the path of each trip, and already exceeds the caches |
| A log entry that withdraws the refusal | A new format, which every reader of refusals must apply, and the checker could no longer judge the rows alone |
| **Defer only the log entry, and check the idle ticks meanwhile** | |

Every substation sends the 60 idle ticks of a second, even to an overloaded master, and a fault stays in the phasors for longer than the 17 ms between two. `IdleRecordHistory` keeps 64 of them for each terminal.
A refusal is dropped if each of them is healthy for the fault rule and for the reporter of last resort, from one before the window to two after it. The margin is needed because a refusal suppresses the other reports of a fault that begins in its window.

The standby's refusals already waited 410 ms, with the coverage and the confirmations behind them, so a crash meanwhile leaves a substation's refusal or a gap. The holder's now use the same queue, but keep the time at which they became final.
The first unhealthy tick logs a final refusal at once. After a clock fault nothing is dropped, because ticks may repeat.

## Results

The records have no frames, so the runs on 32 machines could not be replayed. On one busy host, 12 substations ran 100 faults in 10 s, and two of them were paused for 150 ms every 530 ms. That gives cause A alone.

| Real processes: seeds 21 to 23, in both orders | Before | After |
|---|---|---|
| Refusals of healthy zones in each run | 109, 199, 181, 102, 156, 212 | 0, 2, 0, 0, 6, 0 |
| Late faults of 600 | 139 | 141 |
| Refused faults | 17 | 19 |
| Violations | 0 | 0 |

In the first three pairs the new build had more late faults each time. It had run second, and the reverse order reversed the result.

100 simulations aimed delays of 40 to 450 ms, or a cut from each master, at 485 faults that cleared in 12 to 80 ms. They had recloses, single poles, one core, trip delays and lone masters. None violated a promise.
Their healthy refusals fell only from 3,172 to 2,081. In a sample of 24 runs, most of the rest were G: a path's delay is not a stall, and the substation refuses by itself.

A first version also kept the refusal if any terminal reported a trip, and left 15 in 100 faults. A bus's terminal reports its line's trip, and an open line the previous one. A fault that trips shows at an idle tick anyway.

## Cost

A holder's `missing_frames` reaches its log up to 410 ms later while the frames stay missing, and its event follows the fault by about 1 s instead of 0.5 to 1 s. A master copies 60 records a second for each terminal, into a buffer about as large as the `RecordStore`.

[D to G remain](bugs/healthy-zones-read-refused.md).
