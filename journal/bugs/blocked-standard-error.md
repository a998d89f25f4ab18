# A blocked standard error stopped status, orders and the start

**Found by** an independent tester (a model).

**Symptom.** With a full pipe as standard error, masters tripped but answered no status or order, a starting daemon never
protected, and a replacement stopped its predecessor and hung.

**Cause.** Each thread wrote the text log itself, with blocking writes.

**Fix.** `BackgroundSink` queues up to 64 KiB for a thread of its own, and reports how many lines it dropped past that. The
exit waits 1 s for it. spdlog's asynchronous logger would have joined its blocked thread at the exit.

**Cost.** One more thread. A killed daemon can lose its last lines.

**Tests.** `BackgroundSinkTest`, `FailedReplacement.BlockedStandardErrorDelaysNoTakeover` and `UnreadyNetworkTest.MasterRunsWithout*`.
