# One cut path handed authority to a master whose settings substations reject

**Found by** an independent tester (a model), on real processes.

**Symptom.** Four of ten substations had other settings than the standby. When the holder's path to a fifth was cut, authority moved to the standby, and 48 of 78 zones were unprotected.

**Cause.** One count held both late commands and other settings. The [rule that old rejections do not outweigh a cut](late-commands-blocked-a-handover.md) therefore also ignored a present mismatch.
After an operator's handover, the count was ignored altogether, so one cut also returned authority to a master with outdated files.

**Fix.** A bid has both counts, and a mismatch is always subtracted. After an operator's handover, rejections still cannot return authority, but can prevent its return.

**Cost.** 2 bytes in a bid and a grant.

**Tests.** `MismatchedStandby.*`.
