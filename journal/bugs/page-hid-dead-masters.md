# The live page hid dead masters

**Found by:** an independent tester (a model).

**Symptom:** A master's own page showed "0 masters not answering" beside a dead peer. With both dead, the header read "Updated" and the list had no warning.

**Cause:** A master never queries its peer, and the header described only the page's own connection.

**Fix:** A master's page counts the masters that are not fit. The header and the list say when no master answers.

**Test:** `ScriptedPage.DeadMastersAreNotShownAsWell`.
