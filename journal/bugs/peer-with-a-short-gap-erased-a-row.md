# A peer with a short gap erased a fault's only row

- **Found by** an independent tester (a model). It came with [a peer's coverage](../peer-coverage.md), and was never released.
- **Steps:** the trip delay is 200 ms. Main protection clears a bolted `ag` line fault with one pole after 20 ms. The standby is cut off from one end for 400 ms. The primary loses the same end for 40 to 55 ms, from 2 ms before the fault.
- **Symptom:** 2 of 6 faults had no row, with `complete=true`, although the standby had refused all 6. P4 failed in 12 of 58 simulations, all with a trip delay.
- **Cause:** `is_observed_by_peer` took coverage as proof that the peer had judged the zone. But coverage bridges short gaps, and the peer [missed a fault inside one](short-gap-hid-a-delayed-fault.md).
- **Fix:** the peer now reports that fault. The logs of 0.7.0 still lack such reports, so their coverage also supersedes no refusal of a zone with a trip delay.
- **Cost:** beside a peer of 0.7.0, one master's lost frames give refusals of healthy zones that have a trip delay.
- **Test:** `simulated_history.FaultInShortGap.KeepsTheRefusalOfTheMasterWithTheLongerGap`.
