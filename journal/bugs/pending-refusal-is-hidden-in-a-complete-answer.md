# A complete answer omits a fault whose refusal is still pending

**Found by** an independent tester (a model). Release 0.7.0 has it too.

**Symptom.** Both masters were down, and a bus was faulted 100 ms before their restart. From 170 to 410 ms after the restart, answers were `complete` beyond the fault, and had no row for it. The row appeared later, so a client that polls by `checked_until` never gets it.

**Cause.** A substation without masters logs its `no_holder` refusal at once, dated 500 ms ahead, and then its own coverage of that time. `is_pending_refusal` hides the refusal until its date, but nothing withholds the coverage.

**Open.** Either the page's coverage of that substation should end at the hidden refusal, or the refusal should read `unconfirmed`.

**Test** (expected failure). `History.PendingRefusalIsListedOnceItsSubstationsCoverageHasPassedIt`.
