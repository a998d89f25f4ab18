# Ordinary clearings by main protection read wrongly

**Found by** an independent tester (a model).

**Symptom.** A bus without a feeder read `refused`. A single-pole dead time added a refusal. A bus whose positions read open while a pole conducted got an extra `cleared_by_main`, and its trip came 32 ms late. So did the end of a masked fault with one core, in 5 of about 700 campaign runs.

**Cause.** The bus's onset was searched in its lines' compensated checkpoints. The clearance's candidate opened another when it closed. Open positions counted as a clearance whatever the current, and any pause of 40 ms started a new fault.

**Fix.** A bus's onset is its window's start. A clearance is no candidate, and needs the current to have ended. A fault that may have been masked keeps its onset.

**Open.** In seed 850505, a stuck end fed under the pickup for 230 ms, and one master reports the clearance of the current that then returned. It seems to have missed the fault's first part. Requiring that it had ever seen the zone free of faults did not help. The expected failure is `KnownViolations.ReturnOfAFaultWhoseBeginningAMasterMissedIsNoClearance`.

**Cost.** `cleared_by_main` is logged when its window closes: at a delay of 256 ms, about 150 ms later than before.

**Tests.** `MainClearance.*`, `BusEpisodeTest.OpenPositionsClearNoFaultWhoseCurrentFlows`, `BackupDutyRegression.EndOfAMaskedOrDecayingFaultIsNoClearanceWithinTheDelay`.

`wabp campaign --class backup_duty --substations 5 8 --runs 1 --seed 870054` also reads `cleared_by_main` for a fault that outlasted its delay, as with release 0.7.0. Whether the cause is the same was not traced.
So did one fault of `noisy_hosts.py` with host kills and a delay of 100 ms, at commit a657e900.

## Two more causes, from 10,000 faults of `backup_duty`

| Seed | Cause | Fix and test |
|---|---|---|
| 32010026 | A fault under a through current picked up 4 ms late. That added to the 17 ms by which a clearance may exceed the delay | The onset is extrapolated from the phasor's rise. `BackupDutyCampaign.FaultThatPicksUpLateAndOutlastsItsDelayIsNoClearance` |
| 32010163 | A breaker closed onto a bus that backup relays had just isolated. The decay of the old fault's phasor became a new episode, which ended within its delay | An episode that follows an isolation and ends within a cycle has no row. `BackupDutyCampaign.ClosureOntoABusThatBackupRelaysHaveJustClearedIsNoClearance` |
