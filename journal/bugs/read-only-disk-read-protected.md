# A master on a read-only disk read as not running

- **Found by:** an independent tester (a model).
- **Symptom:** `wabp status` showed `protected` and no `disk_failed`, while no decision became saved.
- **Cause:** A master published its HTTP address only in a file, and a master that did not answer left the state unchanged.
- **Fix:** If the file cannot be written, the node locks the byte of its data directory whose offset is the address. That needs no
  write, and ends with the process. An area with a master that does not answer is at best `degraded`.
- **Cost:** An area reads `degraded` from a machine that can reach only one of its masters.
- **Tests:** `NodeThatCannotWriteItIsFoundOnlyWhileItRuns`; `PollerAsksAHungMasterForNoLogAndForgetsAnAreaThatStopsAnswering`,
  which had expected `protected`.
