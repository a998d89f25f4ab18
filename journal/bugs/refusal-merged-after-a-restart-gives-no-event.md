# A refusal that is merged after a restart's `events_lost` gives no event

- **Found by** an independent tester (a model). Release 0.7.0 has it too.
- **Steps:** both masters are cut off from 1 to 7 s. A line faults at 1.5 s. The masters restart at 2.5 s. IEC 104 clients reconnect, get `events_lost`, and read `wabp decisions`.
- **Expected:** after the cut, `fault_refused` or another `events_lost`.
- **Symptom** (2 of 2 runs): that query has no row, and `complete=false`. After the cut, 21 refused rows appear with no pulse, no further `events_lost` and no text line. Without the restarts there are 42 pulses and 42 lines.
- **Cause:** for an entry whose window precedes the process, `EventFeed::add_merged_entry` only calls `mark_earlier_history()`. `MasterEventLog::log_entries` turns that into a loss once per process (`has_seen_earlier_history_`),
  which the start has already used. Any older fault that is merged later is affected.
- **Fix:** each merged entry of a fault from before the start sets a flag. Once none has followed for 1 s, the master signals `events_lost` again and writes a text line. The pause lets the log commit, and gives a refill one signal.
- **Rejected:** reporting such faults as events. A master with an empty disk cannot tell them from the years of history that it refills.
- **Cost:** a master that missed faults while it was down signals `events_lost` twice.
- **Test:** `simulated_history.RefusalMergedAfterARestart.GivesAnEventOrSignalsALoss`.
