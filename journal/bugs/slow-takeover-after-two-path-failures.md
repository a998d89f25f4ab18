# A takeover took 1.3 s after two path failures

- **Found by** the `lasting_paths` campaign, seed 1087: 1 of 600 runs.
- **Showed as** 1.28 s without a holder. The primary was 823 ms from all three witnesses, and reached the other four substations. Then all paths of the
  standby, which held authority, became 131 ms slower. Each fault in that time was reported.
- **Cause:** the witnesses' reports that the standby held authority kept arriving for 823 ms, and each counted from its arrival. A master leaves the choice of witnesses to a holder.
- **Fix:** a report of a holder counts from at most 20 ms after it was sent, at masters and at substations.
- **Cost:** none measured.
- **Tests:** `Seeds/LastingPaths.LeaveNoAreaWithoutProtection/1087`, `SlowPath.DelayedReportsOfADeadHolderDoNotDelayTheTakeover`.
