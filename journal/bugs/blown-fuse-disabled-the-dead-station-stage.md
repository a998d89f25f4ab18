# One blown VT fuse at a far end disabled the dead-station stage

- **Found by:** an independent tester (a model), on real processes. 0.7.0 has it too.
- **Symptom:** A bolted fault of a dead station was refused as `contradictory_evidence`, and the stage had read protected.
- **Cause:** The fuse gave every sample an undervoltage, so the rule found no normal reference before the onset.
- **Fix:** A terminal with a failed VT reports no undervoltage, and the other far ends supply it. If there is no other, the dry run fails.
- **Wrong guess:** The record's flag for a failed instrument also follows a CT that the fault saturates, which cost 3 of 100 trips. It now counts only if it was set while the bus was balanced and a phase had lost its voltage.
- **Cost:** The stage is still refused if no other far end carries 0.1 pu in the fault.
- **Tests:** `DeadStation.BusFaultIsClearedBesideABlownFuseAtOneFarEnd`, `DeadStationCampaign.SaturatedCtAtAFarEndIsNoFailedVt`.
