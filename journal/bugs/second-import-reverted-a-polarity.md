# A second SCD import reverted a corrected polarity

**Found by:** an independent tester (a model). Reading the code found the exchanged sources.

**Symptom:** After a CT core had moved to another index or stream, an import replaced its corrected scale without `--replace-scales`. A mapping from before a renumbering of breakers exchanged their CTs, positions and trip outputs.

**Cause:** Scales were compared only for a channel with the same `sv_id`, `first_index` and name.

**Fix:** A core is compared with the same source of its device or, failing that, with the same core of that device. A source of an unchanged data set that is configured for another device is a conflict too.

**Cost:** Correcting two exchanged rows of a mapping, or importing another `scaleFactor`, needs `--replace-scales`.

**Tests:** `EquipmentImportTest.RevertsNoCorrectedPolarityOfACoreInAnotherStreamOrAtAnotherIndex`, `.AMappingWithOutdatedNamesExchangesNoSourceWithoutTheOption`.
