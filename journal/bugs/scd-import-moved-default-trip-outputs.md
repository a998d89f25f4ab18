# An SCD import exchanged trip outputs that had the default order

**Found by:** an independent tester (a model). Release 0.7.0 has it too.

**Symptom:** With `[equipment.goose_trips]` without `terminals`, `wabp scd --write` gave the booleans to other breakers, with status 0 and without `--replace-scales`.

**Cause:** `list_wired_signals()` took the empty list for no outputs.

**Fix:** It expands the default order. Indices under different values of `confRev` are still not compared, because they belong to different data sets, and the subscribers must be configured again anyway.

**Test:** `EquipmentImportTest.MovesNoTripOutputOfTheDefaultOrderWithoutTheOption`.
