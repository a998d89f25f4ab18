# A restored plan.json issued ids again

**Found by:** an independent tester (a model).

**Symptom:** Planning from a backup that was one revision old moved a block to another circuit, or made both masters exit 2.

**Cause:** Only the node files' `plan_id` was compared with the plan.

**Fix:** A plan that lacks a zone or area id of the node files is refused.

**Cost:** The current plan.json must be restored before a revision.

**Test:** `DeployablePlan.AnOutdatedPlanFileIssuesNoIdAgain`.
