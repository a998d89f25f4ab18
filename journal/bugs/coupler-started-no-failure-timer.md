# A stuck coupler's trip inputs started no timer

- **Found by:** an independent tester (a model), on real processes.
- **Symptoms:** With a trip delay of 256 ms, the stage of a double busbar's stuck coupler came 390 ms after its trip inputs instead of 120. In shadow mode it had no row, in a history that read complete.
- **Cause:** `FailureInitiator` took a zone's breakers from its terminals. A coupler is in no sum of the bus zone, so it is only among its breakers.
- **Fix:** Each local breaker of the zone is a member. One without a record in the evidence reads its position from the substation's own record of that tick.
- **Cost:** None measured.
- **Tests:** `StuckCoupler.TripInputsStartTheFailureTimer`, `HasAnInhibitedStageInShadowMode`.
