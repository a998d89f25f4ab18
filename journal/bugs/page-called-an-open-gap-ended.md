# The live page called an open gap ended

**Found by:** an independent tester (a model).

**Symptom:** The list was also rebuilt each second, which closed its details and lost clicks.

**Cause:** The text took the gap that began last. An open gap's end changes with every answer, and shared a panel with the rows.

**Fix:** A gap that reaches `checked_until` is shown as lasting. Gaps have their own panel, which keeps its details open, and no panel is rebuilt during a click in it.

**Test:** `ScriptedPage.AnOpenGapIsCalledOpenAndItsDetailsStayOpen` and `ScriptedPage.ARefreshDuringAClickKeepsTheLink`.
