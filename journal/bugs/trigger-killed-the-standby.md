# A kill of the holder at its decision could hit the standby

**Found by** a prototype of short leases, written by a model.

**Symptom.** Under churn, `on = "decision"` killed the master that had held authority when the event was armed. Short leases looked better than they are. `time_breakdown.py` also counted faults that main protection had cleared as misses.

**Fix.** A trigger on `holder` ends without an effect at a bid without authority, or at a staged decision, and is armed again for the holder of 0.5 ms later.
Arming both masters was rejected: on real processes the successor sends its first command before the trigger can be withdrawn, and both would die.

**Tests.** `HolderTrigger.HitsTheMasterThatHoldsAuthorityAtTheDecision`, `bench.time_breakdown`.
