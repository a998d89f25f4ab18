# A misspelled key of an override was ignored

**Found by:** an independent tester (a model).

**Symptom:** `alternate_setting` in plan.json had no effect and gave no message.

**Cause:** The entry was read key by key.

**Fix:** Any other key is an error.

**Cost:** A file with such a key, which 0.5.0 accepted, is refused.

**Test:** `DeployablePlan.AMisspelledKeyOfAnOverrideIsRefused`.
