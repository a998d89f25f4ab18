# A master served a stale status after a pause

**Found by:** an independent tester (a model).

**Symptom:** For up to 100 ms it read `protected` and named itself as the holder.

**Cause:** A snapshot was dated when the reader took it.

**Fix:** It is dated when it is filled. A reader that was itself paused waits up to 100 ms for a new one.

The tester's case failed once more on a busy host. The event loop samples before it runs the node's timers, so the first snapshot after a pause could hold the node's
earlier state under a new date. A snapshot whose own time is over 100 ms old is now taken again.

**Cost:** The first answer after a pause takes up to 100 ms longer.

**Tests:** `StatusSampling.ASnapshotIsAsOldAsItsContent` and `StateFromBeforeAPauseIsSampledAgain`.
