# The checker excuses more than its exemptions' causes explain

**Found by** a reviewer (a model) that read the checker of release 0.7.0.

**Open.** Each test of `checker.ExcessExemptions` plants a violation, shows that it is reported, and then adds a condition that hides it although it cannot explain it.

| Hidden violation | Cause | Test (expected failure) |
|---|---|---|
| A breaker-failure trip after a trip signal that was never sent | `is_caused_by_feed_outage()` accepts any outage in the timer's span if there is no signal | `FeedOutageExplainsNoBreakerFailureStageAfterATripSignalThatWasNeverSent` |
| An inhibition without a valid order | `list_orders()` takes every logged order of a real run, and verifies no signature | `LoggedOrderWithoutAValidSignatureExplainsNoInhibition` |
| A fault without a row, after a refused one | `select_refusal()` looks back by the trip delay, even past the earlier fault's end | `RefusalOfAFaultThatEndedDoesNotReportTheNextOneWithinTheTripDelay` |
| The same, under a wrong clock | A refusal is indexed on both time scales, and can report a fault on each | `RefusalFromAWrongClockReportsOnlyOneOfTheFaultsThatItsDateFits` |
| Refusals of healthy zones | `is_superseded_after_loss()` accepts a stall of any length, for any number of refusals | `OneShortStallExplainsNoRefusalsOfHealthyZonesSecondsEarlier` |
| An epoch that is ahead of its clock | `bound_epoch_lead()` adds 1 s for a drift of any size | `DriftOfMicrosecondsExplainsNoEpochLeadOfMilliseconds` |

The last rule also calls the protocol's own `is_from_future()`, so a defect in that function would hide itself. No input can show that while the function is right.
