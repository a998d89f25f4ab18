# A failure of the coupler's CT tripped the healthy busbar

- **Found by:** an independent tester (a model), on real processes, and by `station_failures` 31010138. 0.7.0 has all three cases.
- **Symptom:** One busbar is faulted, and only the coupler feeds it. Every bay of the other busbar tripped if the coupler's CT was flagged invalid, if it had one core and that was open, or if one core was open and the other saturated.
- **Cause:** The coupler is no terminal of the zone, so neither its quality nor its core count reached the rule. A coupler that reads 0 balances the faulted busbar and unbalances the healthy one.
  In the third case each busbar counted as balanced if either core balanced it, and the open core did so for the faulted one.
- **Fix:** Busbar faults are refused while a coupler that does not read open has one core or no valid one, and status shows the zone as `position_unproven`. No bay is then moved to explain a mismatch.
  They are refused too if another busbar is balanced only by the coupler's core that reads under half of the other.
- **Cost:** Such a double busbar is unprotected while its coupler is closed, as a bus with any other such CT is. With the coupler open it trips as before, because a wrong position would be a second failure.
- **Not done:** Tripping when the other busbar's own bays confirm the coupler's current. A reversed core does that too if both busbars have equal infeeds.
- **Tests:** `BusbarMonitorTest.RefusesWhileTheCtOfAClosedCouplerHasOneCoreOrNoValidOne`, `BusbarSelectionTest.ACouplerWithAnOpenAndASaturatedCoreSelectsNoHealthyBusbar`, `StationsCampaign.StuckCouplerWithAnOpenAndASaturatedCoreSparesTheOtherBusbar`.
