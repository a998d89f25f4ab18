# A tripped fault reads `refused` while its substation's disk is full

- **Open. Found by** an independent tester (a model). Release 0.7.0 has it too.
- **Steps:** a substation's disk is full. The standby is cut off from it for 1.5 s. The holder's host dies just after it has commanded that substation's bus fault. Query 4.5 s later.
- **Expected:** `unconfirmed`.
- **Symptom** (2 of 2 runs): wabp opened 3 breakers, and the row reads `refused` (`missing_frames`), with `complete=false` and one gap. It becomes `on_time` once the disk recovers. With a working disk it is `on_time`.
- **Cause** (read): `is_unreached` in `may_lack_decision` assumes that a substation sends its breaker log as soon as a master reaches it. The standby's coverage of later frames satisfies `is_covered_after`,
  but says nothing about that log. It should need the substation's own coverage of the window.
- **Expected failure:** `simulated_history.UnloggedTrip.IsUnconfirmedIfTheSubstationsDiskIsFull`.
