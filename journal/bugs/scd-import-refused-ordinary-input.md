# The SCD import refused its own template's names, and two ordinary sources

**Found by** an independent tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| The template wrote the name `=E01` as `'=E01`, which the import refused | The CSV writer protects a spreadsheet from formulas, and the reader did not undo that | A name that matches nothing is tried without that apostrophe |
| A bay that publishes `CSWI.Pos` and `XCBR.BlkOpn` had "no control block" for its position | The `XCBR` was preferred if any of its attributes was published | The first node whose `Pos.stVal` is in a usable control block is taken |
| A `units.multiplier` of `0` was refused | Any text counted as a multiplier | `0` is the ordinal of the factor 1 |

**Tests.** `EquipmentImportTest.ReadsANameAsTheTemplateWritesItForASpreadsheet` and the two after it.
