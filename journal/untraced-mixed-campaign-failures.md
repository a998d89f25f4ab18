# Two untraced failures of the mixed campaign

**Found by** `wabp campaign --seed 17000000` on commit fbfddc6. Open.

- Seed 17001800: a line's breaker-failure stage was neither decided nor refused.
- Seed 17000667: the checker reports an execution for which no master had the far end's frame. It reports no healthy trip.

Neither is traced, so the checker may be at fault. **Test.** None; `wabp campaign --runs 1 --seed SEED` repeats each.
