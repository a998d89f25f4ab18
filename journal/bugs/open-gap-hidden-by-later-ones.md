# A hundred later gaps hid an open one

**Found by:** an independent tester (a model).

**Symptom:** After a round of restarts the live page said that the latest gap had ended, while a substation was still down.

**Cause:** A limited answer kept the gaps with the latest start.

**Fix:** It keeps those with the latest end.

**Test:** `CatalogTest.ALimitedAnswerKeepsTheGapThatStillLasts`.
