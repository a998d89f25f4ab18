# A truncated export exited 0

**Found by:** an independent tester (a model).

**Symptom:** `wabp decisions --csv > FILE` on a full disk lost its last rows without a message.

**Cause:** `main()` did not flush standard output.

**Fix:** It flushes and checks the stream after every command, and exits 3 on a failure.

**Test:** `InterruptedChange.AFailedWriteToStandardOutputIsAnError`.
