# A fault that spread to the second busbar read `cleared_by_main`

- **Found by:** an independent tester (a model), on real processes. The wrong row came with [episodes](../fault-episodes.md): 0.7.0 reads `refused`.
- **Steps:** The trip delay is 100 ms. One busbar faults at 100 ms and is cleared at 160 ms. The other faults from 110 to 280 ms.
- **Symptom:** No trip, and two rows `cleared_by_main`, although the second fault outlasted the delay by 70 ms.
- **Cause:** The second episode's onset was the tick at which the substation selected its busbar.
- **First fix:** The master dated the second onset a cycle before the omitted bays' sum last doubled. That sum also holds their infeed into the first fault, so a fault that spread in the same phase
  through a closed coupler took the first one's onset. A second tester found that it read `refused` although it was cleared in time.
- **Fix:** The substation has the coupler's CT, as a reviewer (a model) noted. While it has selected one busbar, `TerminalRecord::has_bus_mismatch` tells whether another is unbalanced, phase by phase.
  The master dates the second onset 10 ms before that began. A new field was rejected, because the stored records have no spare bit.
- **Limit:** The second busbar's delay still counts from its selection, about 40 ms after the first has been cleared.
- **Cost:** None in trips. A saturated CT dates the second onset too early, which can only turn a clearance into a refusal.
- **Tests:** `BusEpisodeTest.SecondBusbars*`, `BusEpisodeTest.SameBayCurrentsAreNoClearanceIfTheSecondFaultBeganEarlier` and `BusbarMonitorTest.ReportsTheMismatchOfTheUnselectedBusbar`.
