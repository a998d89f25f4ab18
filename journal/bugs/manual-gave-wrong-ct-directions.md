# The manual gave the wrong direction for CTs beside a load's node

**Found by:** an independent tester (a model). Reading the code found the feeder's direction.

**Symptom:** An engineer who followed the manual reversed both CTs beside a node with a load, a generator or a spare position, and the CT of a feeder at a line's node. No output stated a direction.

**Cause:** The planner treats every node without a branch as a busbar, and turns a feeder at a branch's node toward that branch. The manual said neither.

**Fix:** The manual states both rules, and `report.html` and `wabp scd --template` give each CT's direction. Changing the planner instead would have reversed commissioned CTs.

**Cost:** The template has a sixth column, which the import ignores.

**Test:** `DeviceIdentity.TheReportAndTheTemplateGiveEachDirection`.
