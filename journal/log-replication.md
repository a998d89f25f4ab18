# Log replication

## Problem

Both masters must end with the same entries after any loss of one disk, `saved` must never precede the peer's sync, and
an empty master must receive 1,000,000 decisions within 60 s through the decision thread's socket. One line trip is six
entries (two decisions, two outcomes, two commands), so that is 100,000 rows a second.

## Design

The alternatives here were reasoned about, not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How a cursor notices a replaced log | Position = count and sum of hashes | A random log id: an old copy of the disk has the same id, and can regrow to the same length with other entries |
| Reconciliation | Resend from the start, and drop duplicates | A Merkle tree: faster after a rollback only, at a cost on every commit |
| Transport | The receiver pulls one batch and lists missing fragments | A sliding window: its acknowledgements stop during each commit of the log thread |
| Idle substations | Long poll, and a solicitation if the poll is lost | Periodic polls wake 1,400 threads for nothing |
| Duplicate check | One index on (tick, zone, hash), which also serves conflicts and `explain` | A unique index on the hash alone writes one random page for each row |
| Salvage | Scan the raw files for checksummed entries | Reading through SQLite yields nothing once the header or a root page is damaged |

## Measurements

Two log threads in one process on real disks, 9 ms paths, 0.1% loss, 100,000 decisions with records of an earlier,
smaller format, on a shared machine. Each round ran the three builds at once.

| Build | Writing the history, s | Until equal, s |
|---|---|---|
| One index lookup for each entry | 4.59, 4.34, 4.06 | 5.64, 4.93, 6.44 |
| With a cache of recent lookups | 3.53, 3.76, 3.42 | 4.45, 4.55, 5.06 |
| And without SQLite's allocation statistics | 3.37, 3.40, 3.07 | 4.43, 4.19, 4.72 |

SQLite had 59% of the first build's samples. The cache gains about 17% and stayed. The last change gains up to 8% here,
but part of that is contention between two log threads on one mutex, which a daemon does not have; it was dropped.
The transfer took 13,700 datagrams, where the uncompressed entries would fill about five times as many.

## Mistakes

- After a restart on a corrupt disk, a master repeated its last confirmation before the background verification had
  found the damage. The checker saw it on real processes. Confirmations now wait for the verification, which delays
  `saved`, not protection, after a restart with a large log.
- A command that never arrives leaves nothing in the breaker log, so under a long poll its outcome would have stayed
  `unconfirmed` forever. An unconfirmed outcome now triggers a fresh request, and the log records how far each breaker
  log is merged.
- Two read-only readers of a crashed log could fail with `SQLITE_READONLY`: one kept the stale shared index alive, and
  neither could recover it. A reader now falls back to a private index.
- The first whole-log reader returned decoded entries, each several kilobytes of inline storage. Long runs need the
  encoded form.

## One million decisions on real processes

`bench/log/restart_benchmark.py`, seeds 1 to 3, on an idle 32-core machine. The first version was equal after 57.1, 57.0
and 57.8 s, which leaves no slack. Writing the same history locally takes about half of that, so the receiver's disk was
not the limit: the sender read and compressed each batch only after it was requested. It now prepares the next batch
while the previous one is in transit. The gain has not been measured yet.
Those runs also showed the source's `history_incomplete` alarm flapping about once
a second, because the peer's growing log looked like a backlog; the flag now falls only at a new incarnation of the peer.

On a machine with a load average near 90 and a shared disk, the transfer had written 457 MB after 54 s, when it was
stopped. The target holds only with a free core and disk at each end.
