# A fault of the second busbar erased the first fault's row

**Found by** an independent tester (a model).

**Symptom.** Main protection cleared one busbar, and the other was faulted 15 ms later. Only the second had a row. Without a delay, the second was refused.

**Cause.** Both busbars form one zone, which never read healthy between the faults. The second window then discarded the first candidate, and the history would have merged both.

**Fix.** The second busbar's window ends the first episode, with its own report. The timer watches the fall of the selected bays' current, so the second fault cannot trip the first busbar. A window with other breakers does not conflict with the previous trip.

**Cost.** After another breaker's opening, a double busbar's delayed trip can wait 12 ms longer.

**Tests.** `BusEpisodeTest.*`, `HistoryRows.FaultThatFollowsAClearanceHasItsOwnRow`.
