# A failed revision destroyed node files and lost its rollout list

**Found by:** an independent tester (a model).

**Symptom:** A full disk or Ctrl-C left an empty config.toml or keys.toml. After a failure, no run listed the nodes that had already been written. A killed `rotate-keys` could leave two rounds.

**Cause:** Each file was unlinked before it was written, and the list was computed against the files on disk and printed last.

**Fix:** `DirectoryTransaction` locks the directory, stages each file beside its target, writes a journal of the renames with the command's output, renames, prints, and removes the journal last. The same command completes it; a repeated `swap` therefore swaps once. Exchanging a whole copy of the directory was rejected, because it holds live logs. Staging in one place was rejected, because a node's directory may be on another file system. A revision needs space for a second copy of the changed files.

**Cost:** Each file is synced, the disk must hold both versions, and a second command on the directory is refused.

**Test:** `InterruptedChange.*`, with a failure or a kill at each write, sync and rename.
