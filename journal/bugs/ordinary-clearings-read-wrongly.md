# Ordinary clearings by main protection read wrongly

**Found by** an independent tester (a model).

**Symptom.** A bus without a feeder read `refused`. A single-pole dead time added a refusal. A bus whose positions read open while a pole conducted got an extra `cleared_by_main`, and its trip came 32 ms late. So did the end of a masked fault with one core, in 5 of about 700 campaign runs.

**Cause.** The bus's onset was searched in its lines' compensated checkpoints. The clearance's candidate opened another when it closed. Open positions counted as a clearance whatever the current, and any pause of 40 ms started a new fault.

**Fix.** A bus's onset is its window's start. A clearance is no candidate, and needs the current to have ended. A fault that may have been masked keeps its onset.

**Cost.** `cleared_by_main` is logged when its window closes: at a delay of 256 ms, about 150 ms later than before.

**Tests.** `MainClearance.*`, `BusEpisodeTest.OpenPositionsClearNoFaultWhoseCurrentFlows`, `BackupDutyRegression.EndOfAMaskedOrDecayingFaultIsNoClearanceWithinTheDelay`.

## A master that missed the fault's beginning

In `backup_duty` seeds 850505 and 870054, another fault held a line's fault at 0.16 pu, under the pickup. One master, which had been cut off or restarted, saw only the current's return, and reported its end as a clearance.
After a gap in a branch's records, a master now looks for over half the pickup in the checkpoints. If it finds that, a current that begins before the zone has been free of undervoltage and residual current has no known onset, and so is no clearance.
The test is `BackupDutyCampaign.ReturnOfAFaultWhoseBeginningAMasterMissedIsNoClearance`.

**Wrong guesses.** Requiring that the master had ever seen the zone free of faults missed the one that was cut off. Judging the first tick after the gap, without the checkpoints, refused ordinary clearances:
a quiet zone's records have gaps too, and end with the new fault's own rise.

**Not traced.** One fault of `noisy_hosts.py`, with host kills and a delay of 100 ms, also read `cleared_by_main` after its delay, at commit a657e900. A fault that is masked completely throughout the checkpoints would still do so.

## Two more causes, from 10,000 faults of `backup_duty`

| Seed | Cause | Fix and test |
|---|---|---|
| 32010026 | A fault under a through current picked up 4 ms late. That added to the 17 ms by which a clearance may exceed the delay | The onset is extrapolated from the phasor's rise. `BackupDutyCampaign.FaultThatPicksUpLateAndOutlastsItsDelayIsNoClearance` |
| 32010163 | A breaker closed onto a bus that backup relays had just isolated. The decay of the old fault's phasor became a new episode, which ended within its delay | An episode that follows an isolation and ends within a cycle has no row. `BackupDutyCampaign.ClosureOntoABusThatBackupRelaysHaveJustClearedIsNoClearance` |
