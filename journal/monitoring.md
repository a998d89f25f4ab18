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
