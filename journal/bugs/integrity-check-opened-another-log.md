# The integrity check opened another node's log

**Found by:** a developer (a model), from a test that failed in 8% of 600 runs on a busy host.

**Symptom:** Just after a data directory was moved and another took its path, the node created an empty write-ahead log there, or took its own log for damaged.

**Cause:** The check opened its connection by the last known path, and SQLite opens each file by path at another moment.

**Fix:** The connections beside the writer's open their files through a descriptor of the directory.

**Test:** `MovedDirectory.AnotherLogAtTheOldPathIsUnchanged`, which shows the race when repeated under load.
