# With a trip delay, lost frames gave one fault two rows

- **Found by:** an independent tester (a model), on real processes. 0.7.0 has it too.
- **Symptom:** A fault that began while the holder was cut from its substation had two rows `cleared_by_main`, 120 ms apart. A tripped fault had a second row `refused` if the standby lost frames over 90 ms into its delay.
- **Cause:** The holder dated its clearance at its first tick after the gap. The history joined a refusal to a decision only within 90 ms of its start, whatever the delay.
- **Fix:** A clearance takes the onset from the checkpoints if that is over 64 ms before the first evaluated tick. A refusal that starts before a decided window's delay has run out, or 50 ms after, joins that row, except on a double busbar.
- **Not joined:** A refusal for missing frames long after the start of a clearance. The log does not say when that fault ended, so the refusal may stand for another.
- **Tests:** `MainClearance.MasterThatMissedTheInceptionDatesItsReportByTheCheckpoints`, `HistoryRows.RefusalDuringTheTripDelayOfADecidedFaultSharesItsRow`.
