# A block between plan and deployment lapsed if the planner found no successor

**Found by:** an independent tester (a model). Release 0.7.0 has it too.

**Steps:** Plan a revision that moves a coupler from lines.csv to breakers.csv, gives a line a tap and a new name, or cuts two substations into it. Block one of its breakers with the running files, and deploy.

**Symptom:** The block exited with 0. The status then listed it as `unknown/ID`, and the breaker tripped.

**Cause:** A removed id had a successor only if one of several rules recognized the revision.

**Fix:** [Unmatched plant passes its orders to all that is added in its substations](../unmatched-plant.md), which also states the cost.

**Tests:** `Lineage.LineThatIsReroutedUnderANewNameKeepsItsBlocks` and the four that follow it, `StationOrderTest.BlockOfARemovedLineFollowsItsLaterReplacementIntoAnotherArea`, and the revision oracle.
