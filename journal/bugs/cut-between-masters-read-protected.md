# An area whose masters were cut from each other read `protected`

**Found by** an independent tester (a model), on real processes.

**Symptom.** Nothing was replicated or relayed, and a peer's disk alarm vanished, but the status had no alarm.

**Cause.** `standby_unavailable` rested only on the witnesses' reports of the peer's bids.

**Fix.** A master also raises it if the peer has answered no nomination for 0.3 s. That takes both directions, so both masters notice a one-way cut.

**Cost.** None.

**Test.** `PeerLinkStatusTest`.
