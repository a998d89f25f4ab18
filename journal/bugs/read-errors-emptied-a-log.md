# One second of read errors emptied an intact log

**Found by:** an independent tester (a model).

**Symptom:** After 1 s of `EIO` at its start, a master continued with an empty log, although `corrupt-1/` held every entry intact.

**Cause:** A read error counts as damage. The salvage began at once, read the failing blocks as zeros, and marked the directory as done.

**Fix:** A salvage that met a read error stays pending. It is repeated at each start, and when the last unreadable block of a file can be read. Waiting for
the error to pass was rejected, because a bad sector would then stop the log for ever.

**Cost:** With a permanent bad sector, each start scans the damaged files again, until the operator renames their directory.

**Test:** `ReadErrors.EntriesReturnOnceTheFileIsReadableAgain`.
