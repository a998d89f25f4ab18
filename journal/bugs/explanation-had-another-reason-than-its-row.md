# `wabp explain` gave a refusal another reason than its row

- **Found by:** [the audit](../control-room-sweep.md), in seed 9200013.
- **Symptom:** `wabp decisions` read `contradictory_evidence`, and the explanation of the same id `no_holder`.
- **Cause:** An explanation keeps the superseded entries of its own window, so that each id resolves. The first entry gave the reason, and a substation's sorts before a master's.
- **Fix:** The reasons have ranks, and `no_holder` the lowest.
- **Test:** `monitoring.HistoryRows.MastersReasonOutranksThatOfASubstationWithAnyNodeId`.
