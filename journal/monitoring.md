# Monitoring off the decision thread

## Problem

Status, history and orders must neither slow the decision thread nor show an old state as current.

## Decisions

These were reasoned, not measured against each other.

- The decision thread fills one preallocated snapshot every 100 ms, and an atomic flag passes its ownership. A snapshot
  for each request would let any HTTP client load that thread. A snapshot older than 1 s is an error, not an answer.
- Routes that read the disk have their own thread, so that a stalled disk delays neither the status that reports it nor
  a block order.
- The merged outcome is computed when it is read. A stored outcome would be a second mutable fact to replicate. The
  commands merge raw entries of both masters, because each master's own summary can be wrong while they are apart.
- A refusal has only a candidate start, which differs between masters. Grouping by exact window would show one fault as
  both refused and tripped, so a refusal joins any window of its zone within one window length.
- Masters listen on a free port and publish it in a locked file, so that two runs share a machine. The lock keeps a
  client from sending its token to whichever process inherits a dead master's port.
- `wabp status` reads the masters' 32 configuration files concurrently, not the whole plan.

## The cost of `explain`

With 1,000,000 decisions during a storm it first took 0.088, 0.110 and 0.099 s against a target of 0.1 s. The log was
the wrong suspect: in a profile on a small log SQLite had 4% of the samples, and toml++ with the C library 54%. `explain`
now drops the other zones' tables from the configuration text before parsing it. The gain has not been measured yet.

## The cost of `status`

On a stopped plan of 1,400 substations in 16 areas, so without the HTTP requests, and at a load average of 42, `status`
took 1.16 to 1.60 s in five runs, 2.2 s of CPU each. Reading the configurations without their zones brought that to 0.082
to 0.119 s. The zones are read after all if an area has no holder, to list them.

## When an answer is complete

The first version trusted the `is_history_complete` flag stored in the log, which a master clears in its first commit. The
audit (`tools/audit/scenarios/stale_history.toml`) restarted a master on an old disk that was also full, with its peer down.
The flag could not be cleared, and for 1.5 s `wabp decisions` answered `complete: true` with 8 rows of about 14. A stopped
master's flag was likewise true for ever.

The client now asks the running master before it reads the first page. Asking afterwards would accept a page read just
before the merge ended. Ignoring the flag of a stopped master altogether would mark every finished run as incomplete, so it
counts if the peer's log was read too.

## Which refusals join a decision's row

Every refusal within one window length of a decision joined its row, so that a cut-off standby's refusal does not appear as a
second fault. That hid a reclose onto a fault, refused 70 ms after the first inception, inside an `on_time` row. A
`window_closed` refusal that starts more than one command deadline after the decision's window now has its own row. Time
alone does not separate them, because a refusal for another reason has only a candidate start.

## Rules and speed of the merged record

As the manual stated it at 4ae4ff9c.

A row is the union of what both masters and the breaker logs hold for one fault in one zone. Its id is
`ZONE-STAGE-TICK`. A breaker's answer overrides what a master reported, and one master's decision overrides the other's
refusal if their windows start at most `window_length` apart. It also overrides an `unexplained_differential` of up to 1 s earlier that lasted until the decision. A refused reclose onto a fault has its own row. Other refusals share the
row of the earliest within that time, so a long disturbance has several. Filters select whole rows by their `time`, and change none.

An answer has `complete: true` if it has `logs_merged: true`, a checked range and no `gaps`. Otherwise the commands warn. It claims
nothing outside that range. The gaps of `wabp audit` are the times whose orders either master may have lost.

| Field | Meaning |
|---|---|
| `gaps` | The gaps in the queried range and zone, newest first: `area`, `from`, `until`, `substations`. Those that agree within 100 ms share a row. For `explain`, the range is from 0.5 s before the window until 1.5 s after its start |
| `checked_from` | `--from`, or else the start of the history. With several areas it is the latest start. Null if an area has no record of the queried time |
| `checked_until` | `--until`, or else the masters' last coverage entry or row or, if a master answers, at most 3 s ago. That is by the `corrected_time` of its status, which omits an error for which it distrusts its clock. Before `--until`, time that is not logged yet is a gap |
| `offline_logs` | The masters that did not answer, and whose logs were read from local files, which may be an old copy. A master that answers with an error, as for a wrong token, is in `errors` instead |
| `errors` | Each log that could not be read, or that was replaced during the query. The other logs still answer |
| `refused_until` of a row | Always null; it remains for existing scripts |

`logs_merged` is true if one of these holds in each area:

- A running master reports that it has merged its peer's log since it started, and that its disk works. Its log then has
  every saved decision, but not those that its peer has yet to send.
- Both masters' logs were read, and a master that does not answer had merged its peer's log.

CSV has only the rows and `history_complete`. In CSV, text that a spreadsheet would evaluate gets a leading apostrophe.

For a refusal, `wabp explain` shows the first logged frame with the most disturbed terminals and, if no terminal is
missing, the differential under the zone's settings of that time.

A server keeps at most 512 connections, and a new one closes the oldest that is waiting for its client. Queries of the log run one at a
time, and equal ones share an answer; beyond 256 waiting queries it answers 503. Neither delays a status or an order.

`bench/log/status_benchmark.py` queries 16 running areas five times. Their 1,432 processes load the same 32-core AMD EPYC
VM almost fully. At commit 04d94f3, `wabp status` took 0.15 to 0.21 s (target: 0.3 s), and `wabp explain` 0.10 to 0.15 s.
That status omitted the comparison with the files' zones, which takes about 1 s of CPU time in 32 threads.
With three of six masters stopped by `SIGSTOP` and ten viewers in Chromium, the other area updated every 0.5 s (median; at most 0.62 s), on that
machine under other load. `ctest -V -R LivePage.HungMasters` prints these figures.
