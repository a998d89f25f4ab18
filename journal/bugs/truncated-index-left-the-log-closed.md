# After a truncated index, a log could stay closed

**Found by** `storage.TruncatedFile.EndsNoRunningNode` on a loaded machine, where it failed 56 of 96 times. It came with the guard against SIGBUS, and was never released.

**Symptom.** The node kept running, but each attempt to open its log failed with "log.sqlite-shm was truncated while it was in use".

**Cause.** If the truncation showed just before a statement was prepared, the check threw although the preparation had succeeded. The leaked statement kept the connection and its replaced mapping alive.

**Fix.** The statement is owned before the check.
