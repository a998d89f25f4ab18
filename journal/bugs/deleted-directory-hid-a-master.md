# A master whose data directory was deleted read as not running

**Found by:** an independent tester (a model).

**Symptom:** It wrote its log again, but `status` and `block` did not find it until a restart.

**Cause:** `http.address` was written once.

**Fix:** It is written again once it has been deleted.

**Cost:** One `fstat` every 100 ms, outside the decision thread.

**Test:** `AddressFile.IsPublishedAgainAfterItsDirectoryWasDeleted`.
