# Tests and the demo failed on a busy host

**Found by** an independent tester (a model), on a fresh clone.

**Symptom.** `packaging.package` and `RunTest.RunsOnThreeHostsAndRefusesAHostWithAnotherSeed` ended as invalid runs: the
link emulator's median lateness was 2.4 and 2.0 ms. `RollingChange` missed a fault now and then. `tools/sanitize.sh`
accepted an invalid run.

**Cause.** The scenario, the network model and the daemons' timeouts all followed the host's clock. While the host
withheld the processor, faults went on and leases ran out, so each test of behavior also measured the host.

## Options

| Option | Result |
|---|---|
| Record each stall as a pause, and let the checker judge | Not built. The run is valid, but a test can no longer assert that a fault trips, and each pause excuses what it covers |
| Real-time priority | The launcher already takes it where it may. It does nothing against a hypervisor, and the packaged demo runs without it |
| A clock that is slower by a fixed factor | Not built. A stall of 0.5 s needs a factor of 500 |
| **A shared clock that is held while a thread is late** | Chosen. No limit, workload or checker rule changes |

## Fix

`wabp-clock` advances a limit in shared memory every 0.25 ms, to 1 ms past the earliest deadline that a thread has not
served. A preloaded library derives the clocks, the kernel's receive timestamps and the timed waits from it. A stall of
the whole host also stops the supervisor, so the limit holds by itself. The demo, the real-process suites and the TSan run
use it, and the TSan run must now be valid. `wabp run` alone keeps the host's clock, because benchmarks measure the host.

The first version missed `SIOCGSTAMPNS`, so Sampled Values seemed late by the held time. Two tests still depended on the host:

- `HungMastersDelayNoOtherAreaForTenViewers` timed the browser. It now takes the same 10 intervals of at most 1 s from
  the times of the shown data, and holds the clock while the browser is busy.
- `GridChange` read the alarms after it had stopped the measurements, in a race with the alarms that this raises. It now
  reads them just before.

**Cost.** The demo's latencies exclude the held time, including a daemon's own computation past 1 ms. Its report says so
and gives the total. Each injected pause adds 2 s to a test.

**Tests.** `HostStallTest.DemoIsValidOnAStallingHostAndReportsTheHeldTime` and the suite `elastic_clock`.
`tools/inject_stalls.py` runs any command on few cores, beside load and with stalls.
