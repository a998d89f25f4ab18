# The audit read complete while rejections waited in memory

**Found by** an independent tester (a model), who sent 30 orders with an unlisted key. The audit listed 20 and read `complete`. After a crash the other 10 were gone, without a gap.

**Cause.** Beyond a burst of 20, the limiter keeps rejections in memory for up to a minute, and both masters' coverage passed them.

**Fix.** The first deferred rejection is logged at once as a marker, and copied through the witnesses like any other. The audit has a gap of a minute from each marker whose summary is not in the logs.

| Option | Verdict |
|---|---|
| Hold back the master's coverage of its orders | Rejected: its peer vouches for that time too, and one entry ends the coverage of faults and orders together |
| Defer for only 100 ms, less than the coverage lags | Rejected: a client without a key could write 10 entries a second to seven logs |
| A marker | Chosen. A flood writes two entries a minute instead of one |

**Cost.** The audit is incomplete while a deferral lasts, and for that minute for good if the master crashes in it. Release 0.7.0 prints a marker as a row with a huge `omitted`.

**Tests.** `DeferredRejection.*`. `RejectionLimiterTest.BoundsAFloodAndCountsEveryRejection` now also expects exactly two markers.
