# A full disk truncated plan.json

**Found by:** an independent tester (a model).

**Symptom:** With 12 KiB free, `wabp plan` exited 0 and left a plan.json without its ids.

**Cause:** `fmt::ostream` ignores a short write, and nothing was synced. Seven other writers each had their own code.

**Fix:** `write_file_atomically()` writes a temporary file with its final mode, checks it, syncs, renames and syncs the directory. Plans, node files, keys, reports, run records and COMTRADE exports use it. It costs two syncs a file.

**Test:** `InterruptedChange.ARepeatedRevisionKeepsEditsKeysLogsAndTheRolloutList` fails each write and each sync in turn.
