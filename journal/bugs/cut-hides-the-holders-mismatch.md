# A cut hides a mismatch between the holder and a substation

**Found by** an independent tester (a model), on real processes.

**Symptom.** Each master is cut from one substation, so authority stays. The one that the holder cannot hear restarts with settings that only the standby has, or with wrong keys for the witnesses. Its zones read protected,
but their faults are `late`.

**Cause.** Only the holder detects these obstacles, from heartbeats and frames that it no longer gets. The standby reports that it can relay.

**First left open.** The masters could compare their zones' digests. That would not show the wrong keys: a substation that is cut from the holder gets no proof of its epoch before the first relayed command.

**Fix.** The holder's [dry run](../protected-by-a-dry-run.md) takes the same detour with the digest and the proof, and the substation reports its verdict to the standby.

**Test.** `DetourStatus.UnheardSubstationWithOtherSettingsThanTheHolderIsUnprotected`.
