# Two failures of the mixed campaign that stayed untraced for a release

**Found by** `wabp campaign --seed 17000000` on commit fbfddc6. Both are fixed.

- Seed 17001800: a line's breaker-failure stage was neither decided nor refused. The [timer was dropped](timer-ended-without-a-row.md).
- Seed 17000667: the checker reported an execution for which no master had the far end's frame. The [checker was wrong](checker-false-violations.md).
