# A limited answer omitted gaps inside its checked range

**Found by** an independent tester (a model). After 110 outages of a substation, `/api/v1/decisions` listed the newest 100 gaps, and a `checked_from` before the others.

**Cause.** The row limit also cut the gaps, and left the range unchanged.

**Fix.** `checked_from` moves to the end of the latest omitted gap, so a client can ask for the earlier time with `until_ms`. The table of `wabp decisions`, which cut its gaps likewise, says so. Listing every gap was rejected, because the live page polls this answer.

**Test.** `HistoryGaps.CheckedRangeOfALimitedAnswerHasNoOmittedGap`.
