# The checker excused more than its exemptions' causes explain

**Found by** a reviewer (a model) that read the checker of release 0.7.0.

Each test of `checker.ExcessExemptions` plants a violation, and adds a condition just outside the exemption's cause.

| Hidden violation | The exemption now needs |
|---|---|
| A breaker-failure trip after a trip signal that was never sent | An outage of the feed within 20 ms of the execution, not anywhere in the timer's span |
| An inhibition without a valid order | A signature by an operator of the plan, or by the run's `operator.key`. A record that was separated from that file accepts any signature |
| A fault without a row, after a refused one | That the refusal's own fault had not ended 21 ms before this one began |
| The same, under a wrong clock | A refusal whose date fits two faults reports one: the first without another report |
| Refusals of healthy zones | A stall of 19 ms, not of any length. One lost datagram on a master's path still excuses a refusal that coverage supersedes |
| An epoch that is ahead of its clock | That a master's clock fell back, or got ahead of its peer's, by more than the error bound. The checker no longer calls the protocol's `is_from_future()` |

**What the narrower rules then showed.** From seed 480000, in areas of 7 to 9 substations: 100 runs of `mixed`, 30 each of `staggered_steps`, `classic`, `backup_duty` and `consecutive_faults`, and 10 of `dead_station`.
One had a violation, [a reclose without a row](reclose-shares-a-refusal-for-bad-quality.md). `mixed` 480010 refuses its final fault with one-core CTs, as it did before. The 60 runs of `mixed` from seed 1 had none.
