# Trip tests, handovers and rejections are copied with receipts

**Problem.** Blocks and shadow orders reach a quorum through the order tables. The other audit entries had three separate paths: a trip test was only in the log of each master that accepted it, a handover
likewise, and a rejection was also sent once to five substations, without an acknowledgement. So a standby with a full disk ran a trip test, restarted, and `wabp audit` had neither the order nor a gap
([first report](bugs/audit-complete-without-the-standbys-order.md), [the rejection](bugs/rejected-order-lost-while-masters-were-cut.md)).

**Options.**

| Option | Result |
|---|---|
| A gap whenever the peer's disk has failed, or the peer is silent | Every loss of one master would leave a permanent gap. Not built |
| Each tested substation logs the order, and the audit waits for all tested substations' logs | The surviving master does not know which were tested, so it would wait for all: one dead substation leaves a gap. An output could also operate before the entry is synced. Not built |
| Store the order at a majority of the area's substations, and cover a time only after merging a majority | Needs a second quorum in the coverage recorder, which has no signal that an idle log is merged (requests are long polls), and 31 to 61 copies instead of 3. Not built |
| Store it at the peer, or at a majority of the witnesses, before the test runs | Chosen |

**Design.** `AuditCopySender` sends each such entry to the peer and the witnesses, and to other substations if fewer than five witnesses are reachable. A receiver answers a repetition once its entry is synced.
The sender repeats after 10 ms, backing off to 0.5 s, until the peer or a majority of the witnesses has answered. Substations pass the entries to both masters with their logs. No master sends a test before that.

The coverage rule needed no change. A master covers orders only while it follows its peer's log, or holds authority. Authority comes from the peer, which can then copy to it directly, or from a majority of the witnesses.
That majority shares a witness with the one that stored the entry, and the holder merges that witness's log. The argument assumes that this witness's disk does not fail between its receipt and the merge,
and that both masters use the configured witnesses; during a change of witnesses the two majorities may differ.

**Cost.** A trip test starts at least 10 ms later. It does not run at a master that reaches neither a peer with a working disk nor a majority of the witnesses; its paths read `no_answer`. A handover or a rejection does not wait.
Each entry takes about 18 datagrams and an entry in five substations' logs. The results of a test's paths are still only in the masters' logs.

**A wrong argument.** An independent review rejected this paragraph, and the audit [now shows a gap](audit-gap-for-a-silent-master.md), which also replaces the coverage rule above. A master that reaches no other node receives an order, and loses its disk before it reaches one. The order has had no effect. Every surviving log, and every message that any other node received,
is the same as if that master had been dead. So the audit is the same in both cases: either it has a gap in both, or in neither. A gap in both breaks the promise that the loss of one master, with its disk, leaves the history complete.
Withholding the answer does not help: the attempt is still missing from the audit, the operator loses the cause of the rejection, and an isolated master must still take a block. Such a block or test is reported as not confirmed.

**Tests.** `OrderCoverageTest.BothMastersLogATripTestThatTheStandbyNeverSynced`, `TripTestOfAStandbyThatIsCutFromItsPeer*`, `TripTestWaitsUntil*`, `PeersLogSuffices*`, `HandoverSurvives*` and `RejectedOrder.IsCopiedAfter*`.
