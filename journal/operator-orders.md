# Operator orders and hitless replacement

## Where a block lives

A block protects a crew, so it must survive any restart, failover or lost disk.

| Option | Fails when |
|---|---|
| In the masters' replicated log | A master that was down during the order restarts alone, or a master restarts with an empty disk |
| In each command, as the holder's view | The same; and a compromised master ignores it |
| **Signed orders, stored and enforced by substations, merged in both directions** | Only if both masters and the substation all lose their disks |

The latest order on each setting wins, so merging needs no leader and no epoch. Heartbeats carry a 64-bit digest of the orders
that concern the substation, and orders flow only while digests differ. Ed25519 is too slow for frames but orders are rare, and
it lets every node verify an operator without holding a secret of theirs. The options were compared by reasoning; the restart
cases are tests in `tests/area`. This failed on detours and with one master down; [order-quorums.md](order-quorums.md) replaces it.

## Rejected orders

Anyone who reaches the HTTP port can cause a rejection, and the log is never pruned. The options were reasoned, not measured.

| Option | Why not |
|---|---|
| Log every rejection | A flood fills the disk and the queue that decisions use |
| One rate limit | A flood of unsigned orders hides a real operator's rejected handover |
| Replicate the entries | A master of release 0.1.0 discards a whole batch with an unknown entry, so one rejection during an upgrade would stop `saved` |
| **A local entry, with a token bucket for each cause and a count of the omitted ones** | Chosen. Clients send to both masters, so both usually have it |

## Replacing a substation process

A restarted substation needs its clock verified and a pre-fault reference, and its zones are blind until then. Masters have a
standby; substations do not.

| Option | Why not |
|---|---|
| Reload files on a signal | Covers keys and settings but not programs, and needs allocation or a second path on the decision thread |
| `exec` in place | Closing the log, linking and refilling the phasor filter leave a gap of tens of milliseconds |
| `fork` a bridge, then `exec` | Keeps the process identifier, but the child has no log thread and inherits the directory lock |
| Serialize the supervision state | Ties the format to internals that change between exactly the versions being swapped |
| **Start beside the old process and replay its last 400 ticks** | Chosen |

Measurements are a stable format, and the new version derives its own state from them. Waiting until 300 ms after a trip removes
breaker-failure timers, executed windows and GOOSE retransmission from the snapshot altogether. In virtual time with a 3 ms gap,
three rounds over all nodes (keys) and two (settings) missed no fault.

Wrong guess: that replay reproduces the old process's records exactly. On real processes, a replacement between a frame and its
command made the two ends verify different records for one tick, which the checker reported under P1. The old process now also
waits until nothing is picked up, and replayed records are never used as evidence.

## Rolling changes on real processes

Following the documented procedures showed that two could not be done: nothing generated new pairwise keys (now
`wabp rotate-keys`), and `plan.json` could not hold `alternate_settings`. Reading the replacement path then found these:

| Defect | Change |
|---|---|
| A pickup between the decision to stop and the end of that loop iteration ended the old process without a snapshot | The condition is tested once, between iterations |
| The waiting process did not read its equipment, and a signal during the wait ended it just after the takeover | It records measurements and resumes after the snapshot's last tick; a signal ends the wait |
| Both processes published GOOSE, the new one from `stNum` 1 | It publishes after the takeover, and continues the number |
| The HTTP port and token file were opened only after the old process had stopped, and a failure left no process | Validated before; the port is retried |
| A replay that began inside a fault took the fault current for the load | It begins at the first healthy voltage |

Two more needed experiments:

- **A command in flight.** Waiting for no pickup is not enough. In virtual time, 880 replacements during 2,396 faults in 8
  substations lost one fault that a run without replacements cleared. With the old process's sent records in the snapshot, they
  lost none. (One other fault was missed in all three runs.)
- **A replaced witness** rejected commands as `unproven_epoch` 100 to 280 ms after its start. Only its executor had the
  snapshot's epoch, and it cannot verify its own earlier grant in a proof. Its authority state now adopts the epoch.

`bench/rolling/rolling_benchmark.py --substations 30 --faults-per-second 10 --seconds 60` has 600 faults, 110 to 190 replacements
and 8 to 14 master restarts. The machine had a load average of 15 to 80, including other real-time processes on the same cores,
so these runs find defects but do not compare versions.

| Version | Faults on time, by seed | Misses |
|---|---|---|
| Release 0.1.0 | 1: 594; 2: 590; 3: 600; 4: 600 | Not traced. Seed 2 had five unreported faults within 0.6 s |
| All changes but the epoch | 1: 575, then 600; 2: 600; 3: 597; 4: 600 | The first run shared its cores with the release's, and had stalls to 85 ms. Seed 3 showed the witness defect |
| The same with `--process-bus` | 2: 596; 3: 600; 4: 600 | The late substations had not been replaced within 6 s; not traced further |
| All changes | 3: 599; 5: 600; 6: 600 | The rule refused a fault 46 ms after one on an adjacent line, 1.8 s after a replacement |
