# The integrity check took a deleted write-ahead log for damage

**Found by:** a developer (a model), from a test that failed in 1.5% of its runs on a busy host.

**Symptom:** If the write-ahead log was deleted as a verification began, the node salvaged its log and counted a loss, although it could restore every entry.

**Cause:** The check's new connection saw a database without its write-ahead log.

**Fix:** Its verdict counts only while the files are those that the writer has open.

**Test:** `UnlinkedFiles.EntriesCountAsSyncedOnlyWhenAllAreOnDiskAgain`, which shows the race when repeated under load.
