# A reload forgot lockouts, a missed bay transfer and a failed VT

- **Found by:** independent testers (models), on real processes.
- **Symptoms:** After `--replace`, a standing lockout read cleared for up to 2 s. A busbar fault tripped a bay whose transfer the old process had suspected. A blown VT fuse lost its alarm for good, also after a restart.
- **Cause:** The new process rebuilds its state from the last 450 ticks, and each of these states is older.
- **Fix:** The snapshot has each breaker's lockout and the suspect bays. Until a bus has had a healthy voltage, a phase that carries load without voltage for 1 s has a failed VT.
- **Rejected:** The same test of the VT at any time, since a fault that lasts for 1 s would fail it. Suspecting every unloaded bay after a start, which would refuse the faults of most lightly loaded double busbars.
- **Limit:** A plain restart still forgets a missed transfer. That needs both selector inputs of the bay to have failed. Expected failure: `area.ForgottenState.RestartStillRefusesAFaultOfATransferredBaysFormerBusbar`.
- **Cost:** None measured.
- **Tests:** `LockoutTest.ReplacementNeitherInterruptsNorShortensIt`, `MissedTransferTest`, `StationMonitorTest.DetectsAVtThatFailedBeforeTheStartOnceItsPhaseCarriesLoad`.
