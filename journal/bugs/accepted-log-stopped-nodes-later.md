# A log that a new plan had accepted stopped its node at a later revision

**Found by:** an independent tester (a model).

**Symptom:** An area kept its logs under a new `plan_id`. When a line was later taken out of service, both masters and two substations exited with status 2.

**Cause:** The strict rule for another plan's catalog applied for ever.

**Fix:** It no longer applies to a catalog that passes it against a stored catalog of the current plan.

**Test:** `CatalogTest.ALogThatAnotherPlanAcceptedSurvivesThatPlansRevisions`.
