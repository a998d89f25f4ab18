# Five false violations under wrong clocks

**Found by** the project's own sweeps, and the first by an independent tester (a model). All five were defects of the checker.

| False report | Cause | Correction |
|---|---|---|
| P5: a witness granted both masters | All clocks were ahead and were corrected, and a handover followed. The grants stated the same readings, seconds apart | A witness's grants are compared only between its backward steps. Claims are still compared across them, in true time |
| P4: a deadline counted from up to 0.14 ms too late, long untraced | A line was faulted at one tick of the original and of the repeated time, so two faults shared a window and their frames were confused (`staggered_steps` 6400116 with `--substations 7 8`). `mixed` 6200261 no longer shows it, so its cause is unconfirmed | A window that one master commanded on both sides of such a step has no such check |
| P4: a deadline counted from 2 to 7 ms too late | A master over 30 ms behind a substation drops its frames, and decides on its peer's evidence | Such a frame does not count as delivered |
| P5: an epoch ahead of its clock | A master 37 ms ahead of its peer makes the peer take a lead of 1 s | That offset explains 1 s |
| P5: an epoch after a higher one | With that offset, the next term begins 37 ms early in true time, while the peer continues its own. The grants were in order, and the overlap is already a note outside P5's assumptions | A claim may continue an epoch if its reading precedes that of the peer's higher claim. With right clocks that never holds |

**Tests.** `CorrectedClock.WitnessMayGrantARepeatedReadingToTheOtherMaster`, `SteppedClocks.RefuseNoFaultOnceALargeStepIsTrusted`, `ClockOffset.MastersThatAreTwoCyclesApartCauseNoViolation`.
