# A block was confirmed without any substation

**Found by.** An independent tester (a model).

**How it showed.** Between `wabp plan --rename` and the rollout, `wabp block` exited 0 with "Stored at 0 substations",
and the breaker tripped.

**Cause.** The client counted each substation of its own files as confirmed unless the master listed that name as
unconfirmed.

**Fix.** The client reads each master's running catalog. A substation counts only if that catalog makes it concerned,
the master reports a write quorum, and the master no longer awaits it.

**Cost.** None beyond the request for the catalog.

**Test.** `OrderDistributionTest.SubstationThatWasRenamedInThePlanMustStillConfirm`.
