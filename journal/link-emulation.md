# Link emulation and scheduling

## Problem

Real processes need paths of 2 to 9 ms with loss, cuts and detours, without root, on a kernel without netem. The
emulator's lateness counts against the product's target of 0.35 ms above the path delay. The same launcher must work on
2 cores, and with 1,432 processes on 32.

## Design

Delaying datagrams inside the sender was rejected without a trial: they would die with a killed sender, and the checker
needs an observer outside the daemons. So shards are processes, divided by sender, and a command never queues behind
frames. A delay counts from the kernel's receive timestamp. A busy shard therefore reads its socket only when it wakes
to deliver, and senders never pay for waking it.

## Wrong guess: SCHED_FIFO for everything

The first version ran every process unpinned under SCHED_FIFO, with shards that woke every 25 to 50 us. The demo worked
at once on 32 cores. But 1,432 processes used 29 cores for 90 s and never became protected; 30% of the profile was in
`finish_task_switch`. Moving ordinary substations to the default scheduler did not cure it, and neither did pinning
alone. On 2 cores, 7 to 14 of the demo's 20 faults were on time under each of four scheduling variants.

Two small benchmarks on an idle 8-core VM showed that wake-ups cost far more than datagrams:

| Processor time of a timer wake-up, 350 processes | Unpinned | Pinned |
|---|---|---|
| Default scheduler | 26 us | 20 us |
| SCHED_FIFO | 56 us | 18 us |

| One hop of a UDP ping-pong | No timeout | `ppoll` timeout of 0.5 ms |
|---|---|---|
| Same core | 12 us | 26 us |
| Another core | 58 us | 62 us |

An idle area of 88 substations took 2.8 cores when spread over 8, and 1.9 when confined to 2. Masters, witnesses and
the emulator were three quarters of that.

## Ample cores

120 substations, 80 faults in 4 s, an idle 32-core VM, three alternating runs of each. All faults were on time.

| Scheduling | Processor, s | Mean above path, ms | Master p50, us | Emulator p99 / p99.9, ms | Handovers |
|---|---|---|---|---|---|
| **Pinned FIFO** | 44 to 47 | 0.26 to 0.30 | 58 to 65 | 0.11 to 0.14 / 0.17 to 0.44 | 0, 0, 0 |
| Unpinned FIFO | 63 to 68 | 0.27 to 0.32 | 60 to 65 | 0.16 to 0.50 / 1.8 to 2.2 | 4, 2, 1 |
| Default scheduler | 53 to 55 | 0.36 to 0.41 | 73 to 97 | 0.40 to 1.19 / 3.8 to 5.9 | 7, 10, 4 |
| Pinned, masters polling | 48 to 51 | 0.21 to 0.25 | 26 to 36 | 0.11 to 0.16 / 0.44 to 2.0 | 0, 2, 1 |
| Pinned, a SCHED_IDLE spinner a core | all cores | 0.25 to 0.27 | 54 to 68 | 0.10 to 0.15 / 1.5 to 4.2 | 1, 2, 1 |

The emulator's median lateness was 37 to 53 us in all. The spinners were meant to keep virtual cores from halting; they
gained 20 us and worsened the tail. Polling masters are the fastest, but a spinning thread cannot have a real-time
priority without starving its core, so they are an option, `--busy-polling`.

## Few cores

Pinning fails when cores are nearly full, because a substation starves behind a shard while another core is idle. With
50 substations on 8 cores, six runs of 100 faults each: pinned FIFO 73 to 88 on time; unpinned FIFO 98 to 100; pinned
with ordinary substations on the default scheduler 92 to 100; all on the default scheduler 90 to 100, with about 100
handovers a run. Hence the moderate policy is unpinned. It also batches deliveries, which was not measured by itself.

The scarce policy puts an area's witnesses and their shard on one core, with the masters too in a small area. Sharing
that core with the masters of 120 substations gave 59 and 77 of 100 on time on 8 cores, against 97 unpinned, so those
masters are placed separately. The demo with 24 substations on 2 cores, two runs of each, faults on time of 20:

| Variant | On time |
|---|---|
| Shared core, bids every 2 ms, shards wake every 0.25 to 0.5 ms | 18, 18 |
| The same, unpinned FIFO | 12, 12 |
| The same, default scheduler | 16, 15 |
| Bids every 1 ms | 8, 19 |
| Bids every 1.5 ms | 19, 19 |
| **Shards wake every 0.5 to 1 ms** | 20, 20 |

350 substations in 4 areas on 8 cores never became protected under SCHED_FIFO with bids every 0.5 ms, and always did
with bids every 2 ms. So the launcher lowers the bid rate on such a machine, and says so.

1,432 processes on the idle 32-core VM are then protected after 2.2 to 3.2 s. In three runs there was no violation, and
13, 14 and 18 of 20 faults were on time. Unpinned substations gave 12, 16 and 13. Bids every 4 ms gave 15, 18 and 19,
but their failure timeout of 7 ms leaves no time for a handover, so 2 ms stays. Stalls of 30 to 60 ms remain: this size
tests the promises, not the latency.

## One shard for each witness and master

On an idle 32-core VM, every handover stalled the emulator for 5 to 13 ms. Two guesses were wrong: the killed process's
exit (the stalls' times matched the handovers, with or without a kill), and the substations' disk syncs (the stalls were
the same on tmpfs). Five witnesses each announce the new epoch to 120 substations, and they shared one shard. Three
alternating pairs of runs, 10 holder kills each:

| Witnesses a shard | Interrupted faults on time | Emulator's maximum lateness, ms |
|---|---|---|
| 5 | 11 of 13, 11 of 11, 13 of 14 | 9.1, 10.3, 9.3 |
| **1** | 13 of 13, 11 of 11, 14 of 14 | 2.2, 1.9, 9.2 |

With 120 substations and 200 faults a second, 240 of 1,183 faults were on time with shared shards, and 596 of 600, in a
run half as long, with a shard for each witness and each master. The masters' split was not measured by itself.

Smaller shards did not suffice for 360 substations in one area at 20 faults a second. On time were 23 of 120 under the
moderate policy; 8 of 60 with its shards reduced to 1 and 30 sources, which moved the backlog into the masters; and 47 of
60 under the ample policy. Each is one run, so the policies' thresholds stayed.

## Details at 4ae4ff9c

From `docs/testbed.md` of that commit.

### Course of a run

1. The launcher plans the grid, writes each node's configuration and keys, and starts the processes.
2. Time 0 follows once every area has a holder, a bidding standby, and frames of good quality from every substation.
   If that takes over 45 s, the run fails and names the area. It fails sooner if, for 10 s, nodes wait for a core most of the time.
   Time 0 then waits up to 1 s more, until each master has learned that its peer reaches every substation.
3. The scenario runs. Before each restart the node's durable log is archived for the checker.
4. The network stops, the daemons get SIGTERM, and the checker judges the record.

| Exit status | Meaning |
|---|---|
| 0 | No promise was violated |
| 1 | A violation. A daemon that ends although no event killed it is one |
| 2 | Bad input, or an output directory that cannot be used |
| 3 | Invalid run: an event could not be placed or never fired, or the testbed could not offer the load |

The testbed counts as overloaded in these cases. Shorter stalls are listed in the report and leave the run valid.

- The link emulator's median lateness exceeds 2 ms, or it drops over 1% of the datagrams, flood copies included.
- On one machine, substations wait over 256 ms for a core, after which they skip measurements.
- A replica of the grid simulator falls 200 ms behind, or its results differ from another's. No further fault starts, and the run ends 3 s later. Faults that began since
  then had no valid measurements and read `undetectable`, so such a run has no meaningful on-time share.
- A trip signal takes so long from its substation to the grid simulator that the breaker opens over 100 ms after it.
  The breaker-failure stage that a correct substation then starts is listed among the reasons. Any other violation
  remains one. `trip_signal_delay_ms` in the report has the delays.

The launcher warns if the host's own clock is stepped, because the nodes then refuse faults as after a `clock_step`.

While over 24 faults are active, the grid simulator's time step is at least 5 ms, and over 32 it is 15 ms.
Where it is 15 ms anyway, over 56 active faults put inceptions and the backup relays on a step of 45 ms; wabp's trips keep 15 ms.

No process outlives the launcher, whether it ends normally, by Ctrl-C or by SIGKILL. Runs can share a machine: each
reserves one free UDP port and gives every node a loopback address of its own with that port, which the node keeps
across restarts.

### Processes

| Name in `ps` | Job |
|---|---|
| `wabp` | On the coordinator, the control plane: the hosts' connections and the scenario's events. On another host, its connection to the coordinator |
| `wabp-sequencer` | The sequencer and reference replica of the grid simulator |
| `wabp-agent` | Starts, kills, pauses and restarts the nodes of one machine |
| `wabp-replica` | One area's replica of the grid simulator: serves its measurements, and relays its trips |
| `wabp-emulator` | One shard of the link emulator, or the thread pool with all shards of the dedicated cores |
| `wabp-delay-line` | With `--delay-mode total`: holds the datagrams from other machines until they are due |
| `wabp-recorder`, `wabp-heartbeat`, `wabp-collector` | On several machines: stream the host's record, note its outages, and store other hosts' records |
| `wabp-switchyard` | With `--process-bus`: the merging units and breakers of 12 substations |
| `wabp-clock` | Advances the elastic clock, which the preloaded `libwabp-elastic-clock.so` reads |
| `wabp-idle` | With `--idle-polling`: spins on one core at the lowest priority |

Every peer address in a node's configuration is that of the node's emulator shard. The shard identifies the sender by
its source address and the destination by the datagram's header, applies the network model, records the datagram for
the checker, and delivers it when the delay has passed since the kernel received it. Datagrams in flight outlive their
sender. With shared queues, which read each datagram's DSCP, all shards run in one process. In a pool, another thread takes over a delivery that is 0.25 ms overdue. The report gives the emulator's own
lateness and, among the host's measurements, the steal time and the stalls of emulator threads and substation cores.

### Scheduling

The launcher sizes itself to the cores of its affinity mask, so `taskset` confines a run. Where the kernel permits
SCHED_FIFO (root, `CAP_SYS_NICE` or `ulimit -r 45`), the processes use it; none of those spins. Otherwise they use the
default scheduler and are not pinned; so do those of a master's host with at least 4 cores in a run on several machines.
On one machine the daemons run without address randomization, which saves processor time.

On one machine with SCHED_FIFO, the launcher dedicates cores if they suffice: one to each master, 3 and one more for each
45 substations to the link emulator, and one to each 10 to 23 substations or, if that is more and they are free, to each witness. Four stay shared, for the grid simulator
and all log threads. On a smaller machine the emulator and the shared cores give up two each, so one area of 120 substations needs 14 cores, and one of 360 needs 30.
Every 100 ms, substations move from the cores on which they waited longest to those on which they waited least. If only the areas with grid events fit, their masters and
emulator threads get dedicated cores, and their substations a higher priority. All other nodes follow this table:

| Capacity | One area of 120 substations | Cores | Emulator wakes at most every |
|---|---|---|---|
| Ample | 24 cores or more | Pinned; busy processes get their own | 25 to 100 us |
| Moderate | 10 to 23 cores | Balanced by the kernel | 0.25 to 0.5 ms |
| Scarce | Fewer; also 16 areas on 32 cores | Pinned; an area's witnesses share one with their shard | 0.5 to 1 ms |

With scarce capacity on one machine, a scenario without an `[authority]` table runs with `bid_interval_ms = 2`,
`failure_timeout_ms = 3.5`, `idle_failure_timeout_ms = 50` and `grant_margin_ms = 6`, and the launcher says so.
Areas on dedicated cores keep the defaults. Latencies are representative only there or with ample capacity; benchmarks has them.
