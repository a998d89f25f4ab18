# A clock error of a whole area erased a gap

**Found by** an independent tester (a model). All clocks read 8 s less for 6 s, and the gap of an outage in the repeated time vanished.

**Cause.** The nodes agree with each other, so they trust their clocks 0.7 s after the step. They then logged coverage of ticks that had passed,
and a query unites all entries. A clock that was ahead likewise covered an outage that was yet to come.

**Fix.** A process covers no tick that its trusted clock has passed before. If a step undoes a forward step, that rule would leave the whole
size of the error uncovered. The masters then revoke only the time that they covered in advance, with an entry that makes it a gap.
Revoking after every backward step was rejected: a date that is briefly a year behind would void a year of history.

**Cost.** An area that started with its clocks ahead has a gap after their correction, until they have caught up or the masters restart.

**Still open.** A process that starts under the wrong clock does not know which ticks have passed
(`HistoryClock.AreaThatRestartsWithItsClocksBehindKeepsAnEarlierGap`, expected to fail). If all clocks resume inside the outage, every input equals that of a shorter outage, so no rule can tell.
If they resume before the log's end, the log shows that one of the two runs was wrong, but not which. Two rules were examined and not built. Covering no tick before the log's end
turns one run that was a year ahead into a year's gap, which no restart ends. Intersecting the runs in a query voids the history when one master's clock once spanned it in a forward step.
Revoking the repeated ticks at a later forward step past the log's end would avoid both; it needs that end from the storage at the start.

**Tests.** `HistoryClock.AreaWhoseClocksRepeatAnOutageKeepsItsGap` and `AreaWhoseClocksWereAheadHidesNoLaterOutage`.
