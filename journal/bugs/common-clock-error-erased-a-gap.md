# A clock error of a whole area erased a gap

**Found by** an independent tester (a model). All clocks read 8 s less for 6 s, and the gap of an outage in the repeated time vanished.

**Cause.** The nodes agree with each other, so they trust their clocks 0.7 s after the step. They then logged coverage of ticks that had passed,
and a query unites all entries. A clock that was ahead likewise covered an outage that was yet to come.

**Fix.** A process covers no tick that its trusted clock has passed before. If a step undoes a forward step, that rule would leave the whole
size of the error uncovered. The masters then revoke only the time that they covered in advance, with an entry that makes it a gap.
Revoking after every backward step was rejected: a date that is briefly a year behind would void a year of history.

**Cost.** An area that started with its clocks ahead has a gap after their correction, until they have caught up or the masters restart.

**After a restart.** A process that starts under the wrong clock does not know which ticks have passed. A query therefore keeps any break in a master's coverage that lies wholly inside
an interval of another process of that master. Covering no tick before the log's end was rejected: one run that was a year ahead would cause a year's gap. So was intersecting
whole runs, which voids the time that a forward step spanned. A master whose clock was never trusted also corrects the start of its service at a step; it had claimed the earlier hours.

**Clocks that resume inside the outage.** Every input equals that of a shorter outage and a later wrong step, so the history shows the gaps of both. Once a master trusts a forward step of over 0.1 s,
it marks the start of its own coverage as misdated. Revoking that time for every process was tried first, and voided 1.3 s that an earlier process had rightly covered.
Cost: a wrong forward step of a whole area in a master's first hour adds a gap of at most that hour.

**After a restart, or an hour.** That mark covered only the master's own process, so the gap stayed hidden if it restarted before the correction. Now each node logs only the fact, the time that
its trusted clock skipped, and the query draws the conclusion: every interval before the step holds from one step's length after its start. A peer that ran through a restart fills that in, so only real gaps grow.

- Finding the restart of the whole area at which the error entered was considered first. A substation that boots before its masters looks as if it had run through, and the error may be older than the latest restart.
- Each master's first process is exempt, since it follows no outage. Without that, the correction would void the rightly covered start of the history.
- The limit of an hour bounded what a wrong step voids. Instead, a step that is undone now voids nothing earlier. Cost: a lasting forward step lengthens every earlier gap by its size.

**A query by a distrusted clock.** With both masters 60 s ahead, `checked_until` was 57 s in the future, since it came from the master's status. Ignoring that clock would have hidden the gap that lasts
until the present, so the master subtracts its distrusted steps. If it never trusted its clock, it subtracts the age of the substations' dropped datagrams. The client's own clock counts unless it shares the error.

**A wrong proof.** We claimed that until the correction, every input of every node equals that of a shorter outage with right clocks. That overlooked the boot clock and the kernel's synchronization state; see [boot-clock-measures-an-outage.md](../boot-clock-measures-an-outage.md).

**Tests.** `HistoryClock.AreaWhoseClocksRepeatAnOutageKeepsItsGap` and `AreaWhoseClocksWereAheadHidesNoLaterOutage`,
`AreaThatRestartsWithItsClocksBehindKeepsAnEarlierGap`, `MasterThatStartsBehindDatesItsServiceAfterTheCorrection`. `AreaWhoseClocksResumeInsideAnOutageKeepsItsGap`,
`MastersThatRestartBeforeTheCorrectionKeepTheGap`, `CorrectionThatNoMasterSeesKeepsTheGap`, `UndoneForwardStepLengthensNoEarlierGap`, `AdminService.DistrustedClockDoesNotDateTheCheckedRange`.
