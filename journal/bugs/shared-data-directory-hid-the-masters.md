# One data directory on all hosts hid the other masters

**Found by:** an independent tester (a model).

**Symptom:** With the same absolute `data_directory` for every master, a command on a master's host reached no other master, and read the local log as theirs.

**Cause:** The address that is published in that directory took precedence over the configured one, even if another node answered there.

**Fix:** The client then tries the configured address, and no longer takes the directory's log for that master's.

**Cost:** One more local request for each status in that setup. While the local master is stopped, its log still stands in for a master that does not answer.

**Test:** `AdminService.MasterWithTheDataDirectoryOfALocalOneAnswersAtItsConfiguredAddress`.
