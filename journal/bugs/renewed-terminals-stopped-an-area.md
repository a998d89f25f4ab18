# Converting a line's second end stopped both masters

**Found by:** an independent tester (a model).

**Symptom:** After both ends of a line had gained a breaker, in one revision or two, both masters and both substations refused their logs and exited.

**Cause:** The log's identity check required a branch to share a terminal with every catalog in the log. A changed node renews the terminal ids around it.

**Fix:** A branch without a common terminal is accepted if it has the same substations, and none of its former terminals is now another branch's. `plant_tag` still tells apart the branches that diverged copies of a plan added.

**Cost:** Two copies that release 0.5.0 revised have no tags. If they gave one id to different circuits between the same substations, with different terminal ids too, the log no longer refuses the other copy.

**Tests:** `DeviceIdentity.EveryLogAcceptsALineWhoseTerminalsAreAllRenewed`, `revision_oracle --start-nodes`.
