# The window identifier

## Problem

Two masters that lost different frames must give one fault the same window, from the records of a single tick. The
window closes 90 ms after its start, so the start must also be recent. A terminal cannot supply it alone: it cannot tell a
fault on its line from one beyond the far end, and in a storm it is disturbed nearly all the time.

## Options rejected on paper (not built)

| Start of the window | Why not |
|---|---|
| Earliest `since` among the forward terminals | An earlier external fault makes an end forward first, so the window may be closed at inception. A later one flips an end to reverse and moves the start. |
| First tick at which a bit history shows a forward increment at every end | Immutable, so stable. But a weak fault whose whole ramp is hidden by a stronger one never gets such a tick. |
| Last reclosure of the zone | Always stable, but it gives no time at which a refusal becomes final. |

## Chosen: checkpoints

Only the differential knows when a fault began, and it needs both ends. So each record repeats the terminal's currents
at the last three multiples of 32 ms, in 8 bits, and the rule evaluates the differential of the past. The start follows
the last healthy checkpoint. This costs 34 bytes for each line terminal and frame.

With that, `reverse` could no longer veto a trip: a fault masked for 64 ms would have lost its window. Security moved to
the bus sum (protection-supervision.md).

## What counts as a healthy checkpoint

The trip threshold rises during a through fault. If the checkpoint threshold rises with it, a masked fault gets a fresh
window when it is unmasked, but a fault that has already tripped can get a second one. If it does not, a fault that is
masked for over 64 ms is refused. `protection_study dense_storm` and `unexecuted_storm` (no trip executes, so each fault
lasts 370 ms), 10 s on 120 substations for each of 6 seeds:

| Variant | 200 faults/s, 12,000 faults: refused / two windows | Unexecuted, 1,200 faults: refused / two windows |
|---|---|---|
| Checkpoints use the raised slope too | 0 / 3 | 0 / 5, and one of those was decided twice |
| Checkpoints always use slope 1 | 8 / 0 | 7 / 0 |
| The same; slope raised per phase, and only if the differential current lags (kept) | 1 / 0 | 0 / 0 |

The first version raised the slope whenever an end was reverse, in checkpoints too. It gave two windows to 1 of 4,000 and
1 of 400 faults (2 seeds). Safety decided between the first two rows; the third then removed most of the cost by
narrowing when the slope rises. Its two changes were not measured separately.

## What remains

A later run of the 12,000 faults, with other thresholds, gave one fault two windows and one decision.

The property test "every tick of one fault gives one window" failed after 7,432 cases: a line fault at 1% of the line
tripped, then a bolted fault behind the same bus took its current for a whole checkpoint. No record of a later tick
can show that the rule tripped between two checkpoints. Two guards cover the case: a tripped terminal reports its window,
and a master decides one window a zone until it sees the zone isolated. The test now asserts one window while the
fault's current flows, and one decision always. Two masters can still differ if no trip executes, and one of them
received neither a complete tick before the interruption nor its peer's forwarded evidence. refusal-rule.md describes the
locks that narrowed this case, and final-refusals.md the rule that replaced them.

## Details at 4ae4ff9c

From `docs/fault-rule.md` of that commit.

### Window identifier

A line's or transformer's window starts at the first change of any terminal's current after the last healthy checkpoint
that precedes every faulted one. A checkpoint is healthy below 85% of pickup and slope 1. For a fault of twice those, so is the second in a row between 85 and 100%. Past checkpoints do not change during a fault,
so every tick of the fault gives the same start. That is the inception tick in a quiet grid, and up to 32 ms earlier
during other disturbances. The healthy checkpoint leaves the records after 96 ms, and the rule then stops tripping. A
bus window starts with the mismatch.

With a trip delay the records hold more checkpoints, and a fault after three healthy ones in a row has its own window. A short dead time may hold no checkpoint. When a tripped breaker recloses, its terminal therefore marks the cleared fault's
checkpoints as healthy for this purpose, and as no proof for refusals.

A window closes `window_length` (90 ms) plus the trip delay after its start.

A heavier fault nearby can take the current from a fault for a whole checkpoint. When the current returns, the rule
gives a second identifier, unless a terminal has been tripped and reports the first. refusals.md says when a master
may decide it, and when it refuses.
