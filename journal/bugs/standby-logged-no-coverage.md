# A standby that did not hear its peer's log wrote no coverage

**Found by** an independent tester (a model), on real processes.

**Symptom.** While the holder's disk was full, `wabp decisions` had a growing gap for every substation, beside a healthy standby. It stayed if the masters then restarted in turn.

**Cause.** [The audit's fix](audit-complete-after-a-running-masters-loss.md) put `Tick::max()` into the entries of such a master. The decoder rejects that value, and the log discards an entry
that does not decode. That fix's tests looked only at the audit's gaps, which a missing entry also produces.

**Fix.** The start of the orders' interval is limited to the entry's end. With a temporary message at the discard, no other entry failed to decode in the 474 area and simulation tests.

**Cost.** None.

**Tests.** `OrderCoverageTest.StandbyThatIsCutFromItsPeerStillCoversTheSubstations` and `StandbyStillCoversTheSubstationsWhileTheHoldersDiskStalls`.
