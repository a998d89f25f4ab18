# The pages omitted labels, blocks and orders

**Found by:** an independent tester (a model).

**Symptom:** A double click showed the newest fault's timeline without a label. A blocked line in shadow mode was not drawn as blocked. A run's report had no orders.

**Cause:** A second click cleared the selection; shadow mode took precedence as the reason; the report had no such section.

**Fix:** A click only selects, and the timeline names its fault. A block takes precedence. The report lists the orders.

**Test:** `ScriptedPage.ARefreshDuringAClickKeepsTheLink`, `AreaAlarms.ABlockShowsInShadowMode` and `Reports.ThePageListsOrders`.
