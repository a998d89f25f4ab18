# A master applied an order that it had rejected

**Found by.** An independent tester (a model).

**How it showed.** Only the primary listed a key. The standby answered `unknown_operator`, and entered shadow mode all
the same. An unblock took the same way, and with one lost disk it lifted a confirmed block.

**Cause.** The masters' logs merge, and a master replayed every order in its log without checking the signature.

**Fix.** A master verifies what it replays. An order that fails counts as held by one node, whether the peer or the log
offers it; see [removed-operator-orders-lost.md](removed-operator-orders-lost.md). The entry stays in the log, because
the audit trail must show what the peer accepted.

**Cost.** One signature check for each logged order when a master starts.

**Test.** `RemovedOperatorTest.OrderThatOnlyOneMasterVerifiesSpreadsNeitherByItsLogNorByARecovery` and
`UnverifiedUnblockAndALostDiskDoNotLiftAConfirmedBlock`.
