# A replacement left no process running

**Found by** independent testers (models).

| Symptom | Cause | Fix |
|---|---|---|
| A closed terminal or a later Ctrl-C ended a detached substation | It stayed in its caller's session | `setsid()` |
| A signal during the takeover, or a receive ring without `CAP_NET_RAW`, ended both processes | The old one exited once it had sent its snapshot | It exits only after the new one confirms that it runs. Otherwise it binds its address again and continues. It kills a replacement that hangs for 1 s |
| Another plan's files: exit status 0, then no process | The log was checked only after the old process had released it | A read-only check comes first |
| Of two concurrent replacements, one started without a snapshot | A rejected connection looked like an absent process | A lock; the second fails with a message |
| `--replace` waited silently for ever at a lasting pickup | No timeout | A message after 1 s, and a failure after 80 s |

The lock alone was not enough: a waiting replacement could take the data directory's lock from the process that had just
taken over, which then never synced its log. A replacement now opens its log only after the snapshot.

**Cost.** A replacement that hangs in the takeover leaves the zones unprotected for 1 s. A program of 0.5.0 never confirms, so a
downgrade needs a plain restart.

**Tests.** `FailedReplacement.*` and `ReplacementClientTest.GivesUpIfTheRunningProcessNeverStops`.
