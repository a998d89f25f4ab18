# The live page folded all refusals into one row

**Found by:** an independent tester (a model).

**Symptom:** While a substation was cut off, one row named a healthy line, real faults could not be found, and trips left the list.

**Cause:** Rows were grouped by their missing substations, and only the latest 100 were reachable.

**Fix:** Each row is listed, and a button shows older ones.

**Test:** `ScriptedPage.EveryRefusalAndAnEarlierTripCanBeFound`.
