# An older copy of the plan blocked another breaker

**Found by:** an independent tester (a model).

**Symptom:** After breakers had been renumbered, `wabp block --breaker CB3` from an older copy blocked CB4, with status 0. `unblock` lifted CB4's block.

**Cause:** The command compared only zones' names with the running files, and not a name from `breakers.csv` or a terminal's.

**Fix:** It compares all three. While the masters' files differ, it also refuses a name that either has given to other plant.

**Cost:** Between a rename and its deployment, a breaker needs the running files or its id, as a zone did.

**Test:** `StationOrderTest.NameThatHasPassedToAnotherBreakerIsRefused`.
