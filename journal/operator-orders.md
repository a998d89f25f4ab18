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
cases are tests in `tests/area`.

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
