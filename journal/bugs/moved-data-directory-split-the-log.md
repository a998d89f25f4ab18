# Moving a running node's directory split its log

- **Found by:** an independent tester (a model).
- **Symptom:** After `wabp plan --rename`, a substation that ran from the plan's directory recreated its old path and logged an executed
  trip there, where nothing read it again. If another node's directory had taken that path, its log was moved to `corrupt-1`.
- **Cause:** The writer compared its open files with those at the configured path, so it took a moved directory for deleted files and
  restored them. Release 0.5.0, which restores nothing, did not have the bug.
- **Fix:** `DirectoryTracker` keeps a descriptor of the data directory, and reads its path from `/proc/self/fd` when the last known one
  names something else. The writer, the directory's lock, the node's own queries and the address file use that path. A deleted directory
  is still restored, at its last known path. A move to another file system is a copy and a deletion, and is treated as such.
- **Cost:** One descriptor, and four more `stat` calls for each check of the files.
- **Tests:** `MovedDirectory.*`; `UnlinkedFiles.*` shows that deleted files are still restored.
