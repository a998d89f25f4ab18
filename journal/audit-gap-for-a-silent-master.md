# The audit has a gap for a silent master

**Problem.** An isolated master rejected an order and lost its disk. Its peer held authority, and so covered the audit: `wabp audit` read `complete` without the order.
We had [argued](audit-entries-stored-before-a-test-runs.md) that no design can fix this, because the survivors cannot tell an isolated master from a dead one.
An independent reviewer (a model) rejected that. It proves only that the order cannot be *listed*. The audit can show a gap in both cases, and the promise that one master's loss leaves no gap concerns faults, not orders.
We had also dismissed such a gap as permanent after every failover. It need not be: a master that returns with its log closes it.

**Options.** Only the last was built.

| Option | Result |
|---|---|
| The peer logs an explicit gap, and later an entry that closes it | Needs a second rule for a peer that was down itself, and the open gap must survive the peer's own restart |
| The peer compares log incarnations, as it did for cuts | An incarnation changes at every restart, so every restart would leave a permanent gap |
| A restarted master looks for its last coverage entry in its log | A refill returns those entries to an empty disk, so a second restart would close the gap |
| Each master covers its own orders, and the query intersects | Chosen. It also replaces the logic that resumed an interval after a cut |

**Design.** A time is complete if one master followed the other's log, or if one ran and the other covers its own orders (`kOwnOrdersId`). Holding authority no longer counts.

- The log's state stores the end of the last coverage entry that its master appended, not merged. The next process starts its interval there. A new log, a salvaged one and a copy of the peer's have no such value.
  The state had an unused map from nodes to ticks, so the file format is unchanged.
- The query accepts that start only if it is the end of the preceding process. A backup has an earlier one.
- Two stopped masters still leave a gap, because both may have been restored.
- Following now ends 100 ms before the peer's last `LogConfirmation`, and at a new incarnation. It used to last 0.25 s into the silence, which would have covered the order of the original test.
  The recorder holds back its settled time meanwhile. Ending the interval after 150 ms instead would start a new series of entries at each lost confirmation.
- Entries of earlier releases keep their meaning, so their logs gain no gap.

**Cost.** 8 bytes in each coverage entry. The audit is incomplete while one master is down, and a replaced disk leaves a permanent gap from about 0.2 s before the failure until the restart.
The first start after an upgrade has no stored end, so the upgrade's gap lasts until both masters run.

**Measured.** 40 mixed scenarios (seeds 27100000 to 27100040 except 27100035, 7 to 16 substations), simulated before and after: 30 and 33 runs have an audit gap, of 82.2 and 83.5 s in all. Most runs replace disks or crash both masters.
Two of the three added runs restore or corrupt disks. In the third, both masters lose power within 0.7 s, before the second has logged that it ran during the first one's outage. The new query gives the earlier build's logs exactly their former gaps.

**Limits.** An entry that reached neither a disk nor another node (an isolated master crashes before its sync, or with a failed disk) leaves the same state as an ordinary crash. So does a backup that has every coverage entry that the peer merged.
Only a permanent gap after every crash would show those. No such order is confirmed, and no such trip test runs.

**Mistakes.** A process's first entry ends 0.25 s before the process starts, so a second restart closed the end of the gap; `RestartAfterARefillKeepsTheGap` found it.
The first constant for an empty interval was 1 ms beyond what the decoder accepts, so the log silently skipped every entry of a master without a peer. Two tests of the substations' coverage found it.

**Model.** `spec/audit_copy.pml` takes under 1 s; each of its ten rules is needed. A first version with a queue and a log for each witness passed 23 million states, so the witnesses are now two counters.
That version also failed its assertion; the second adds the rule that a log counts only once it has merged its peer's since the restart.

**The witnesses' copies.** The model at first assumed that the masters have merged the intact witnesses' logs, and nothing waited for that. A master that ran a trip test on the witnesses' receipts, crashed before its own sync
and returned cut from them closed its gap without the order. `UnsyncedTripTestIsAGapUntilTheWitnessesLogsAreMerged` showed that.

| Option | Result |
|---|---|
| Run the test only after the master's own sync | Not built: a master with a failed disk could then test nothing without its peer, and it does not cover blocks |
| Close the gap once a majority of the witnesses is merged | The model failed: one witness of the storing majority may lose its disk |
| **Once four of five witnesses are merged (chosen)** | The model passes without the assumption, in 242,134 states. The first request of a new process is no long poll, so an idle witness answers too |

While two witnesses are unreachable, a restarted master's gap therefore stays open.

**Settings.** Waiting for the recovery of the orders was not enough, as a review pointed out. It returns only the orders in force, so a confirmed block and its unblock could both be unsynced, and the block then missing.

| Option | Result |
|---|---|
| Merge the settings of the substations' logs | Not built: the masters replay their logs, so this would be a second path for orders, past the quorum for those that they cannot verify |
| Merge them as a new entry type that only the audit reads | Not built: it needs a signature check on the log thread and a new stored format, to list one superseded order |
| Refuse an unblock until its block is synced | Not built: a failed disk would keep a zone blocked |
| **Substations send their settings, and a master keeps its gap while it lacks one (chosen)** | `AuditRecovery`. Nothing is applied or stored, so a forged entry costs only a gap. It also waits for a third of the substations, plus one |

`UnsyncedBlockThatWasLiftedIsAGap` tests it. Each order now costs one small batch from each substation to each master.

**Rejections.** A client was told of a rejection before its entry was synced, so a crash could lose an order that had been answered. The answer to a correctly signed order now waits up to 0.1 s for the disk.
Any answer that precedes the sync says so. Answers to strangers do not wait, because they would delay the operators' blocks.

**Tests.** `OrderCoverageTest.Rejection*`, `RestartAfterARefill*`, `GapOfASilentMaster*`, `AlternatingRestarts*`, `QueryOfBothMasters*` and `RestoreOfBothMasters*`.
`CutAndLaterLossOfOneMasterLeaveNoGap` asserted the rejected rule; its replacement bounds the gap at both ends.
