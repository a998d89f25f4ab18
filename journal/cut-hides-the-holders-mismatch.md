# A cut hides a mismatch between the holder and a substation

**Found by** an independent tester (a model), on real processes. Open.

**Symptom.** Each master is cut from one substation, so authority stays. The one that the holder cannot hear restarts with settings that only the standby has, or with wrong keys for the witnesses. Its zones read protected,
but their faults are `late`.

**Cause.** Only the holder detects these obstacles, from heartbeats and frames that it no longer gets. The standby reports that it can relay.

**Not fixed**, for lack of time. The masters could compare their zones' digests. That would not show the wrong keys: a substation that is cut from the holder gets no proof of its epoch before the first relayed command.

**Test.** Expected to fail: `DetourStatus.UnheardSubstationWithOtherSettingsThanTheHolderIsUnprotected`.
