# The audit read complete after a running master had lost orders

**Found by:** an independent tester (a model).

**Symptom:** With the standby stopped, the primary's log was zeroed while it ran. `wabp audit` had 1 of 3 confirmed orders, and no gap. A paused standby likewise covered an order that its peer then lost.

**Cause:** A master covered the orders for the whole life of its process.

**Fix:** That interval starts again after a loss of entries, and after 0.5 s in which the master neither held authority nor heard its peer's log. The start of the process stays in the entry, because it tells two processes apart under a repeated clock time.
The first fix excused a master that knew no epoch, for the sake of an area's first start. A second tester showed that one which restarts in isolation knows none either.

**Cost:** 10 bytes in each coverage entry. An order of the first 0.25 s of such a lapse is still covered, like one that is lost before its replication.

**Test:** `OrderCoverageTest`.
