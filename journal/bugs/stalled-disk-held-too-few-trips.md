# A stalled disk lost entries after a sixth of the documented trips

**Found by** an independent tester (a model), who stalled a substation's disk during 405 trips. The last 80 executions were missing from its log, although the manual promised 2,000.

**Cause.** The queues had been sized from a decision's entry alone. Sizes in a simulated storm of 371 trips in 120 substations, with 0.7.0:

| Entry | Bytes a trip |
|---|---|
| A substation's executed command | 302 |
| Its ten duplicates | about 900 |
| Its recording, for each terminal | 2,150 |
| A master's decision and outcome | 329 |
| Its traces | 3,020 |
| Its coverage | 948 an entry; the schedule gives about 56 after an isolated fault |

From these sizes, a master's 8 MiB held about 14,000 trips of a storm, but only about 150 isolated ones.

**Fix.**

- The capacity follows from the documented count and the node's largest zone: 3.5 KiB a trip, and 128 bytes for each terminal.
- Entries give way in order. Duplicates are omitted from a backlog of 128 KiB, and recordings and traces from 2.5 KiB for each documented trip. No answer depends on a duplicate, and an event report names the substations whose recordings it lacks. Changes of position, which were omitted with the recordings, are now kept.
- A master queues no periodic coverage entry while its previous one is unsynced and nothing has changed. The next one supersedes them all.
- The added capacity is a third ring, which is touched only once the second is full.

| Option | Verdict |
|---|---|
| Enlarge the second ring | Rejected: a ring's pages all become resident in time, and a master maps its own at the start |
| Never log a duplicate | Rejected: with a working disk they show which path delivered a command |
| Allocate on demand | Rejected: the decision thread does not allocate |

**Cost.** About 8 MB more address space in a substation and 50 MB or more in a master, resident only after a long stall. A master's decision thread then takes one page fault for each 4 KiB.

A process that ends during the stall still loses its queue: it has nowhere to write. Its peer has the decisions, and the time that only it covered is a gap.

**Tests.** `QueueCapacity.*` and `StalledCoverage.*`. `Replication.QueueOverflowIsCountedAndKeepsTheOldestEntries` now appends until the queue overflows, and allows the same time for each entry.
