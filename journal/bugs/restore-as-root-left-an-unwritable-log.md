# The documented restore left a log that the node could not write

**Found by:** an independent tester (a model).

**Symptom:** Run as root after the data directory was lost, each command succeeded, and the master raised `disk_failed`.

**Cause:** The directory was created for root, and the log took its owner.

**Fix:** A missing directory gets the owner of its parent, the node's directory.

**Cost:** None: only the documented commands changed.

**Test:** `LogBackup.RestoreOfALostDirectoryGivesItToTheOwnerOfItsParent`, which shows the bug only as root.
