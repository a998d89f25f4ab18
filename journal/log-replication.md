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

## Details at 4ae4ff9c

From `docs/log.md` of that commit.

### Disk failures

| Disk | Behavior |
|---|---|
| Stalled for 500 ms | Alarm `disk_stalled`. Entries wait in memory; nothing new becomes saved |
| Full, or returning errors | Alarm `disk_failed`. Entries wait in memory, replication stops, and the log is opened again every 100 ms |
| Power loss | Only unsynced entries are lost, and none of them was sent to another log or confirmed |
| Empty, or an old copy | A master is refilled from its peer and the substations, with its own former entries. Alarm `history_incomplete` until then |
| Corrupt | The files move to `corrupt-N/`, each entry with a valid checksum, except coverage, is copied into a new log, and a master is refilled. What no other log refills is a gap |
| Returning read errors | As if corrupt. While a block is unreadable, the directory is named `corrupt-N.pending`; it is salvaged again at each start, and once the block can be read. Remove the extension to end that |
| Files deleted or replaced while the node runs | Nothing is confirmed until the node has written the log again from its open files. The files that it finds in their place move to `corrupt-N/` |
| Data directory moved within its file system while the node runs | The node continues in the moved directory, and does not use the old path |

Protection continues in each case, at start-up too. At each start a node checks its write-ahead log, and then verifies every record,
the index and SQLite's structures in the background. A master confirms nothing before that has finished. The verification repeats after
1 minute plus 10 ms for each entry, and when a query of the master's HTTP API meets damage.

Limits:

- The queue to a stalled or full disk holds 8 MiB in a master, of which 4 MiB (about 15,000 line trips) is reserved for
  entries other than frames and recordings, and 512 KiB (about 2,000 executed commands) in a substation. Further entries are dropped
  and counted in `wabp_log_dropped_entries_total`.
- A substation's lost log is not refilled; the masters keep what they merged from it.
- Damage to the last commit of `log.sqlite-wal`, or the loss of its end, is detected through `log.sqlite-shm`. If a power loss has
  also taken that file, it counts as a torn write: the log continues from the previous intact commit, and is refilled like an old copy.
- Only the two masters hold an area's former catalogs. If both copies of one are destroyed before a refill, queries
  take the names for its period from the nearest remaining catalog, and show settings only if their hash matches.
- An order that a master rejected under release 0.5.0 or earlier may be in that master's log only. Its loss shows as no gap.
- A backup of a master that holds all of its coverage entries that the peer has merged cannot be told from its intact log.
- Nothing is deleted.

### Protocol

A master pulls from its peer and from each substation. A **position** is an entry count and the sum of those entries'
hashes, so it identifies content: in a replaced or rolled-back log it is not found, and the transfer starts from the
beginning. An **incarnation** is a random number for one opening of a log.

| Message (type code) | Fields | Meaning |
|---|---|---|
| `LogRequest` (64) | incarnation, position, is_long_poll, awaited_tick, batch_hash, missing_fragments | Asks for the batch after a position. A long poll is answered when the log grows |
| `LogFragment` (65) | request_hash, batch_hash, fragment_index, fragment_count, ends_response, bytes | Up to 1,120 bytes of a batch |
| `LogSolicitation` (66) | | The sender holds no request of that master |
| `LogConfirmation` (67) | incarnation, position | The sender has synced every replicated entry up to this position of the receiver's log. Repeated every 100 ms |

A batch is the source's incarnation, the end position, a flag for the end of the log, the uncompressed size (0 if it is
not compressed) and the entries, each after its 16-bit size. It covers at most 4 MiB of a master's log or 16 KiB of a
substation's, and is compressed with zstd from 32 KiB on. A confirmation from a new incarnation replaces the
saved mark, which thus falls back when the peer has lost its disk. An idle substation exchanges no log messages.

### Measurements

`bench/log/restart_benchmark.py --seed N`, after building the target `write_history`, restarts a master with 1,000,000
decisions (6,000,000 entries) beside a nearly empty holder. It runs 120 substations as real processes in a continuous
storm of 20 faults a second, over 9 ms paths with 0.1% loss. Seeds 1080400 and 1080401 at commit e5c54fe,
on an otherwise idle 32-core AMD EPYC VM:

| | Target | Measured |
|---|---|---|
| Restart until fit | 1 s | 0.26, 0.19 s |
| Restart until the logs are equal | 60 s | 37.5, 36.1 s |
| Trips during the transfer, by `wabp decisions` | none late | 1,405 of 1,405 on time, beside 8 refusals; the slowest took 10.1 ms |
| `wabp explain` | 0.1 s | 0.034, 0.021 s |
| Peak resident memory of the sending and the receiving master | 64 MB | 55 and 38 MiB |
| Peak resident memory of a substation under `wabp run` | 8 MB | 7.4, 7.5 MiB |
