# A trip test passed while no master could command

**Found by.** An independent tester (a model).

**How it showed.** With no holder, `wabp test-trip` printed that every path had passed.

**Cause.** Both masters tested as standbys, which prove no epoch. The test also ignored that a substation had not
recovered its orders.

**Fix.** A standby's test passes only while the substation hears a holder, and is repeated until then. A substation that
has not recovered answers `orders_unknown`.

**Cost.** None.

**Test.** `OperatorOrderTest.TripTestDoesNotPassWithoutAHolder`.
