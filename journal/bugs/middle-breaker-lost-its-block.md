# A middle or ring breaker lost its block in a rollout, or took no order

**Found by:** an independent tester (a model).

**Symptom:** After a split, the block of a diameter's middle breaker was gone, although `commit` had exited with 0. Between lines of two areas, that breaker answered "other plant" to every order.

**Cause:** An order signed the ends of the first line that its area knew for the breaker. A breaker between two lines had two such locations, and the rollout skipped a block whose location differed.

**Fix:** A breaker of `breakers.csv` is located by its substation and plant tag. The ends in stored orders are ignored for it, so they bind in both areas. `unblock` now also finds a former area's copy for such a breaker, which the status lists by name.

**Cost:** Two diverged copies of a plan that give one id to different listed breakers of one substation are told apart only when the order is given, by their names.

**Test:** `StationOrderTest.MiddleBreakerKeepsItsBlockInARolloutAndTakesOrdersBetweenTwoAreas`.
