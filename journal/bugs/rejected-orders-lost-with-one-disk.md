# Rejected orders were lost with one disk, and the audit read complete

- **Found by:** an independent tester (a model).
- **Symptom:** After a master's disk was replaced, `wabp audit` lacked the orders which that master had rejected, under `complete: true`.
- **Cause:** Rejected orders were not replicated, because release 0.1.0 could not decode them. The peer's service still covered their time.
- **Fix:** They are replicated, and the audit lists each entry once. Reporting a gap instead would have kept the loss, and a refilled
  log does not show which of its entries came from the peer.
- **Cost:** The peer stores them too, at the rate that `RejectionLimiter` bounds. Rejections from before the upgrade precede the
  position that the peer has merged, so they are copied only if its transfer starts again from the beginning. A rejection that a master
  logs while its running peer is unreachable is still lost without a gap if the disk is lost before the peer has merged it.
- **Tests:** `RejectedOrderIsRefilledFromThePeer` and `RejectedOrderInBothLogsIsListedOnceForEachMasterThatRejectedIt`.
