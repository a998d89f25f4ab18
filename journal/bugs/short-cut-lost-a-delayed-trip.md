# A short cut from the holder lost a delayed trip

- **Found by:** an independent tester (a model), on real processes. 0.7.0 has it too.
- **Steps:** The trip delay is 100 ms. A neighboring line faults at 500 ms, a substation is cut from the holder from 510 to 630 ms, and its line faults at 575 ms.
- **Symptom:** Only the standby decided, and remote backup cleared the fault after 372 ms. A permanent cut cost nothing.
- **Cause:** The gap opened a candidate at 505 ms, which became final at 695 ms. The holder had missed the inception, so its timer allowed for a window that starts 32 ms early, and would have expired at 698 ms.
  The standby's forwarded evidence changed nothing, because the holder already had those records.
- **Fix:** While a later window waits for its delay, an earlier candidate is not refused. All 20 combinations of cuts of 60 to 170 ms and four inception times trip, 106 to 139 ms after the inception.
- **Rejected:** Evaluating forwarded records that are already stored. It would save up to 32 ms, but only beside a standby, and the deadline of such a trip could have passed when the evidence arrives.
- **Cost:** That candidate's refusal can be logged up to a trip delay plus 100 ms later.
- **Test:** `CutOffHolder.CandidateOfAnEarlierDisturbanceCostsNoDelayedTrip`.
