# The event report recorded a CT core that was known to have failed

**Found by** an independent tester (a model). Core 1 read zero with good quality, the line tripped on core 2, and the record showed 0.5 A for 4,875 A.

**Cause.** The recorder took the second core only if the first one's stream was invalid.

**Fix.** It takes the core that the supervisor has not declared failed. If that one is invalid, the value is missing.

**Cost.** None measurable: one lookup for each terminal with two cores, every 4 ms.

**Test.** `EventReport.RecordsTheCoreThatHasNotFailed`.
