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

## What the units are tested for

As the manual stated it at 4ae4ff9c.

The units run as the user `wabp` and can write to that directory only. They permit real-time scheduling, and the
decision thread takes the `SCHED_FIFO` priority that `realtime_priority` in `config.toml` names. A substation has
`CAP_NET_RAW` for Sampled Values and GOOSE; a master has no capability. systemd restarts a daemon 100 ms after it ends,
unless its configuration is invalid (exit status 2). A missing interface or UDP address, a port in use and a locked
data directory give status 1. Without its HTTP address, a daemon protects and listens later. A peer whose host name does not resolve is
unreachable until it does; `--replace` needs every name to resolve. Peers' names are resolved again every 5 s, and keep their last address while that fails.
A daemon whose own name resolves to a loopback address, such as Debian's 127.0.1.1, exits with status 1 if a peer is on another host.
In a container whose hard `RLIMIT_RTPRIO` is 0, a daemon warns and runs at normal priority. Each daemon also locks the memory that it has used, and warns if `RLIMIT_MEMLOCK` is not unlimited, as the units make it.

The tests `packaging.install` and `packaging.package` run `wabp demo` from both kinds of installation as an unprivileged
user. `tests/apps/packaging/systemd_units_test.sh` starts a whole area from the installed units, and checks user, capabilities,
priority, restart and reload. It changes the machine, so `make test` omits it. It passes in a Debian 12 virtual machine
(Linux 6.1, systemd 252).
