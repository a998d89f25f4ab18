# The epoch falls after an area trusted one wrong clock

**Found by:** the developers (models), in simulation.

**Symptom:** After every clock was an hour ahead and was corrected, a lower epoch follows a higher one.

**Cause:** An epoch is a clock reading, and nodes discard one from their future rather than refuse every trip until then; see [epochs-from-the-clock.md](epochs-from-the-clock.md).

**Fix:** A master waits up to 1.3 s for its trusted clock to pass the latest epoch, which covers steps of up to 2 s. Beyond that, none is possible under the present failure model:

- Masters and witnesses may restart with empty disks, and must then protect without hearing every substation. To them, an area whose clocks were once an hour ahead is the same as one whose clocks never were.
  They select the same epoch in both, and the earlier error can have been of any size, so that epoch can be the lower one.
- Keeping the high epoch for as long as some quorum remembers it only postpones the fall to such a restart. The substations that still have it would then reject every command,
  with right clocks and no cause in sight; `epoch_falls.toml` had 1 of 9 faults on time that way.
- Waiting for the epoch's time leaves the area unprotected for the size of the error.

An independent tester (a model) also saw a fall of 0.3 s after a step of 1.8 s, 0.4 s after an epoch's start, with a restart of the standby 0.1 s later. A new process does not know
the latest epoch, so it does not wait. Witnesses now grant nothing until their clocks have passed an epoch that is up to 1.3 s ahead. The area then has no holder for
1.36 s, as without the restart. This only postpones grants; no Spin model has backward steps. The epoch still falls if both masters restart, because they need no witness.

No command of the higher epoch executes after the correction, because its datagram is stale.

**Tests:** `EpochRegression.NoEpochFallsAfterAllClocksWereAhead` and `KnownMisses.EpochFallsAfterAShortBackwardStepAndARestartOfBothMasters`, both expected to fail;
`ShortBackwardStep.LowersNoEpochIfOneMasterRestarts`.
