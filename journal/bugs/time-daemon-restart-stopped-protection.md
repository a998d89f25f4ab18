# A restart of the time daemon stopped protection

## Problem

An independent tester (a model) made `adjtimex` return `TIME_ERROR` on both masters, as chronyd does at each start. Every clock was exact, but both masters
distrusted theirs at once, and the area had no holder until the flag cleared. A package upgrade would do that to a whole grid. The runbook said that protection goes on,
and a process that started under the same flag did trust its clock.

## Options

| Option | Verdict |
|---|---|
| Ignore the flag, as a new process does | Nothing then bounds the error, and the peers cannot show one under a path delay. Exclusive authority would rest on luck |
| Add the kernel's `maxerror` to the suspected error | It reads 16 s under that flag, and otherwise grows by 0.5 ms a second, which is far more than a disciplined oscillator drifts |
| Holdover for a fixed time, without a margin | 15 ppm exceed the error bound of 0.1 ms after 7 s |
| Holdover for 60 s, with a stated drift in the margins | Chosen. A master already shortens its authority by a suspected error, so the drift only adds to that |

## Details

- Witnesses need no margin: each grants disjoint intervals, whatever its clock reads. But a substation that releases a staged decision issues a command by its own clock, so it has the margin too.
- The daemon clears the flag before it has slewed the error away, and a flapping source must not renew the 60 s for ever. One counter serves both:
  it rises in holdover, and falls ten times as fast afterwards, which assumes a slew of at least 150 ppm.
- A clock that turns bad in holdover stays bad until the kernel is synchronized. Its drift is then no longer known.
- `clock_unsynchronized` leaves an area `protected`. Holdover ends protection within a minute, so it has an alarm of its own, and the area reads `degraded`.

## Cost

At the end of the minute, each side of a handover has a margin of 0.9 ms more. Nothing changes while the kernel is synchronized.

**Tests:** `ClockMonitorTest.*Holdover*`, `ForeignGrants.MustCoverTheHoldoverErrorInBothDirections`, `HoldoverTest.*`. They set the flag in the clock's reading; no test changes a kernel's state.
