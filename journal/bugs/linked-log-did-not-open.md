# A log.sqlite that was a symbolic link did not open

**Found by:** an independent tester (a model).

**Symptom:** The node raised `disk_failed` for ever. Release 0.5.0 opens such a log.

**Cause:** [Opening through the directory's descriptor](integrity-check-opened-another-log.md) resolves no link. The checks also sought the write-ahead log beside the link, not beside its target.

**Fix:** `resolve_log_file` gives each file's path. A salvage moves the link aside, leaves its target, and writes the new log into the data directory.

**Cost:** One more system call for each check of a file.

**Test:** `LinkedLog`.
