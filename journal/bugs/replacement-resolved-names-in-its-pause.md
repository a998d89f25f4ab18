# A replacement resolved host names while no process protected

**Found by:** an independent tester (a model).

**Symptom:** With a slow name server, `--replace` exited 0 and the substation was silent for 0.4 to 5 s. Two testers found it.

**Cause:** The names were resolved before the takeover only as a check, and again after the old process had stopped.

**Fix:** The replacement uses the first results.

**Cost:** None: it makes fewer lookups.

**Test:** `FailedReplacement.ReplacementNeedsNoNameServerAfterTheRunningProcessHasStopped`.
