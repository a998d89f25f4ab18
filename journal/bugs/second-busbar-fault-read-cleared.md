# A fault that spread to the second busbar read `cleared_by_main`

- **Found by:** an independent tester (a model), on real processes. The wrong row came with [episodes](../fault-episodes.md): 0.7.0 reads `refused`.
- **Steps:** The trip delay is 100 ms. One busbar faults at 100 ms and is cleared at 160 ms. The other faults from 110 to 280 ms.
- **Symptom:** No trip, and two rows `cleared_by_main`, although the second fault outlasted the delay by 70 ms.
- **Cause:** The second episode's onset was the tick at which the substation selected its busbar.
- **Fix:** During the first episode, the master follows each phase of the omitted bays' sum. The second onset is a cycle before that sum last doubled. The row now reads `refused`.
- **Limit:** The second busbar's delay still counts from its selection, about 40 ms after the first has been cleared. While the coupler is closed, the omitted bays' sum cannot tell their own fault from their infeed into the first,
  so an earlier start could trip before the delay.
- **Cost:** A fault that spreads in the same phase through a closed coupler takes the first fault's onset, so it reads `refused` if it ends over a delay after that, although its own delay was kept. A second tester found this.
  The omitted bays feed the same current whether their busbar faulted 5 or 50 ms after the first, and the coupler's current is not among the zone's records. A needless refusal was preferred to a wrong clearance.
- **Test:** `BusEpisodeTest.SecondBusbarsFaultThatOutlastsTheDelayFromItsOwnInceptionIsNoClearance`. The cost has the expected failure `BusEpisodeTest.SecondBusbarsFaultBehindAClosedCouplerThatEndsWithinItsDelayIsAClearance`.
