# A rename matched part of another name

**Found by:** an independent tester (a model).

**Symptom:** With `--rename Calder Kirkby`, the line "Calder - Calderwood" got new ids.

**Cause:** Every occurrence of the old name was replaced.

**Fix:** One pass replaces the longest name among the element's own substations.

**Test:** `RowOrder.ALineFollowsARenameThatIsPartOfItsOtherEndsName`.
