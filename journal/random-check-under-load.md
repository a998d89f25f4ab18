# One audit for scripted and random runs

**Problem.** Two independent checks recorded real processes. `tools/audit_run.py` ran [22 scripted scenarios](independent-promise-check.md) and captured every datagram.
A script outside the repository drew random failures, sent random orders from concurrent clients, and judged every answer. It had found bugs that the first had missed, but it had
no types, a wire version of its own, and a second copy of the recorder and of about 15 checks.

## Options

| Option | Verdict |
|---|---|
| Add the script as a second tool | Each change of a format or an answer would need two edits |
| Capture everything in random runs too, and apply every check | On the elastic clock a capture's timestamps are of another time scale, so no delivery has a time. And the checks of outcomes assume failures that do not overlap |
| One recorder and one set of checks, of which a run skips those that its capture cannot support (chosen) | A random scenario is a scenario with three more directives. `checks.py` lists the 14 checks that need a scripted run, and the 3 that need a random one |

Where both had a check, the merged one has the conditions of both. Random runs gained the checks of logged refusals, breaker sets, breaker-failure stages, exits, answers before a merge, zone names and the CSV export.
Scripted runs gained those of replication, availability, the quorum of an order, filters, and the gaps and rows of every answer instead of only the last.

## What changed in strictness

| Rule | Change |
|---|---|
| P6 and the inhibitions at a substation with a wrong clock | Judged in true time; the script skipped them |
| The product's own violations about inhibitions | No longer ignored |
| An order that is missing from the audit after a lost disk | Must lie in a gap. A confirmed one needs the loss of both masters' disks |
| `cleared_by_main` | Is a final refusal, and its fault must have ended within the trip delay and one cycle |
| `unexplained_differential` | Is no final refusal, as in the promises |
| A needless gap | Allowed if it began under 2.5 s before the query and the final answer lacks it. The promises give a master that long to log its coverage; the script flagged it, and its notes called that expected |
| Exit status 1 of `wabp decisions` | Allowed with an unreadable log, as documented |
| Two decisions for one fault | Not judged for evidence that lies in two fault periods of the zone. Only the scripted audit judged that |

Rollouts are not covered: `wabp run` cannot change a plan.

## Wrong guess

The first run took 7 minutes and recorded 52,000 answers, 1.3 GB, in 19 s of scenario time. Python's `time.sleep()` calls `clock_nanosleep()` with an absolute deadline, which the elastic clock
does not convert, so every wait ended at once. The outside script had the same flaw on that clock: it polled without pause, and lifted each block as soon as it was confirmed.
With `poll()` as the wait, a run and its check take 45 s, or up to 3 minutes on an overloaded host.

## Showing that it can fail

Each check of a run alters 40 to 70 recorded values, one at a time, and demands a new violation from each: an epoch, a claim of the other master, a deleted log, a missing gap, a status without its block.
The cases adapt to what the run contains. No test in CI runs the tool, because it needs a packet capture.

## Results

Each run had 4 to 15 substations, on the elastic clock. Two scripted scenarios, `crashes` and `targeted_orders`, passed before the wire format changed; the other 20 were not repeated.

| Build | Runs, by profile and seed | Flags |
|---|---|---|
| Up to 91e44a94 | mixed 4100008, kills 4100021, watchdog 4100032, clocks 4100043, losses 4100054, partitions 4100065, delays 4100076, networks 4100087, disks 4100101, cuts 4100112, masters 4100123, small 4100134, pauses 4100145 | The first two below, and the transient gap above |
| 0bd6460b, with adaptive leases | watchdog 4200001, clocks 4200012 | None |
| a5a1db29, with record blocks | stations 4300001, watchdog 4300012, mixed 4300023, networks 4300034, delays 4300045, losses 4300056 | The other four |

| Flag | Cause |
|---|---|
| A merged HTTP answer lacked 17 refusals, one of a real fault, inside its checked range and outside its gaps | A master whose clock was 3 s behind took them for pending ones. Fixed in 646050f0 |
| The status of one master listed a lifted block | Its wrong clock had cut it off. It showed `clock_fault` and no holder, but not `orders_unknown`. Fixed; see [answers-of-an-isolated-master.md](answers-of-an-isolated-master.md) |
| The product's checker reported an inhibition without an order | It indexed outside orders by their time of issue, which a breaker's block shares among areas. Fixed in f0d8f2c6 |
| A block of a middle breaker was applied, but answered `NOT confirmed: moved` | `own_all_tripping_zones` expected each breaker in a bus zone. Fixed in f0d8f2c6; the run was not repeated |
| A double busbar raised `bad_measurement` throughout, with no failure | Not traced here |
| One master's answers showed two faults as refused that had been tripped | The answers were not `complete`, and the final one lacks those rows. Fixed; see the same entry |
