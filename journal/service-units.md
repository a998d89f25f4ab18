# Starting the systemd units

## Problem

The units had passed only `systemd-analyze verify`, and every real-process test ran under the launcher, which writes its own
scheduling settings. Nobody had run what `wabp plan` writes in the way that a utility would.

## Where to run them

| Environment | Result |
|---|---|
| Debian 12 from debootstrap, under systemd-nspawn | Everything but the priority: the host's hard `RLIMIT_RTPRIO` is 0, so `LimitRTPRIO` has no effect |
| The same root with Debian's Linux 6.1 under QEMU without acceleration, 4 processors | The daemons' real-time threads starved the test: 6 checks in 7 minutes |
| The same with 6 processors and a bid every 20 ms instead of 0.5 ms | All 27 checks pass |

In a second fresh root with little more than make, git and sudo, the package lists sufficed for `make package`, `make demo`,
`cmake --install` and building the tests. The tests themselves were not run there.

## What failed

- `systemctl reload` succeeded for an invalid configuration, because `setsid --fork` returns at once. `--detach` returns only
  after the takeover, with the new process's status.
- The replacement declared itself the main process before it had connected, so its failure would have restarted the service
  (found by reading). It now does so on the first byte of the snapshot, and the old process stays until it has.
- `wabp status /var/lib/wabp` found no master.
- A plan gives each node `realtime_priority = 50` and `polling = "automatic"`, which made a master with four cores poll without
  sleeping at a real-time priority. The development machine has `sched_rt_runtime_us = 1000000`, and a spinning `SCHED_FIFO`
  loop there saw no pause over 10 ms in 4 s. On Debian's kernel, with the default of 950000, it paused for 50.6, 46.1, 50.7 and
  51.3 ms, once a second. `automatic` now sleeps if a priority is set. Dropping the priority instead would expose the master to
  any other load.
