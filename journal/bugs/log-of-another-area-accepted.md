# A master accepted another area's backup

- **Found by:** an independent tester (a model).
- **Symptom:** Both masters merged it, listed the other area's trips, and lost a gap of their own.
- **Cause:** With an equal `plan_id`, only the zones in both catalogs were compared.
- **Fix:** A node refuses a log that has catalogs but none of its own area and kind. Queries ignore the catalogs and the coverage
  of other areas.
- **Cost:** A log that 0.5.0 had already mixed still opens, and keeps the foreign rows.
- **Tests:** `TheLogOfAnotherAreaOfThePlanIsRefused`.
