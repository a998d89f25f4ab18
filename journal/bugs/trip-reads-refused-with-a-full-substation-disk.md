# A tripped fault reads `refused` while its substation's disk is full

- **Found by** an independent tester (a model). Release 0.7.0 has it too.
- **Steps:** a substation's disk is full. The standby is cut off from it for 1.5 s. The holder's host dies just after it has commanded that substation's bus fault. Query 4.5 s later.
- **Expected:** `unconfirmed`.
- **Symptom** (2 of 2 runs): wabp opened 3 breakers, and the row reads `refused` (`missing_frames`), with `complete=false` and one gap. It becomes `on_time` once the disk recovers. With a working disk it is `on_time`.
- **Cause:** `is_unreached` in `may_lack_decision` assumes that a substation sends its breaker log as soon as a master reaches it. The standby's coverage of later frames satisfies `is_covered_after`,
  but says nothing about that log.
- **Fix:** the refusal stays `unconfirmed` until the logs have a coverage entry that the substation itself wrote after the window, or the masters cover it throughout the window.
- **Rejected:** always requiring its own entry. A substation that a master observed writes none, so each refusal beside a master's crash would stay `unconfirmed`.
- **Cost:** such a refusal stays `unconfirmed` if the substation never logs again. Its time is then a gap too.
- **Test:** `simulated_history.UnloggedTrip.IsUnconfirmedIfTheSubstationsDiskIsFull`.
