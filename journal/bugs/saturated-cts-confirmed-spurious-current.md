# The errors of saturated CTs confirm a spurious current in an open breaker

**Found by** the developer's sweep of core failures (seed 2323).

**Symptom.** After a line's trip, one core of its open breaker read 0.22 pu. The breaker-failure stage tripped the healthy bus.

**Cause.** The fault had left the bus's other CTs with an error of about that size. Their sum confirmed the current although the mismatch was nearly as large as either.

**Fix.** Both must be twice the mismatch.

**Test.** `CoreFailureReplayTest.ErrorsOfSaturatedCtsDoNotConfirmASpuriousCurrentInAnOpenBreaker`.

**Cost:** a stuck pole with one working core is refused while the bus's mismatch exceeds half of its current. Not measured beyond the existing tests of stuck breakers.
