# Where the time goes on many machines

## Questions that one machine cannot answer

On one machine, every node shares one clock, one kernel and one pool of cores, and a datagram takes 5 us. These need separate machines, in this order:

1. **One area on 32 machines.** Do the default leases stay quiet on hosts that stall independently? Are a storm's misses then the paired probe's, or does the product add its own, for example
   through the far end's confirmation? What do real power losses and partitions do?
2. **The whole grid on about 200 machines.** Do the grid replicas, the sequencer and the record streams keep a run of 16 storms valid, and is any area worse than its probe?

`bench/hosts/time_breakdown.py` prints every table below from the runs' `report.json`. The machines are AMD EPYC VMs on shared hosts, joined by a tunnel that runs on their own cores (MTU 1,500).
Their speeds differ by up to a factor of two, and vary between runs.

## Before any speed work: one area on 32 machines

A coordinator with 4 cores, two masters with 8, and five witnesses and 24 hosts of substations with 2. `many_machines_storm.toml`, default settings, commit 372654c with the CPU measurements. One run each.

| Run | Missed of 400 | Paired probe late | Handovers | Violations |
|---|---|---|---|---|
| 372654c, `added` | 383, of which 359 at the stage `master` | 20.7% | 6 | 0 |
| The same, `total` | 358 | 9.9% | 3 | 85 of P4 |
| 0.6.0, the same seed | 204 | Single probes 9% | 142 | 0 |
| 0.6.0, another seed, minutes later | 345 | | 92 | 126 |
| 372654c, one fault a second | 4 of 20 | 7.7% | 6 | 0 |

| Share of all cores, % | User | Kernel | Disk | Stolen | Idle | Daemons | Emulator |
|---|---|---|---|---|---|---|---|
| Masters' hosts, 8 cores | 14 | 30 | 3 | 26 | 28 | 14, which is 1.15 cores | 4 |
| Substations' hosts, 2 cores: median (most) | 15 (44) | 25 (37) | 3 (6) | 6 (51) | 42 | 21 (38) | 8 (10) |

**The machines were busy, and the master's thread was saturated,** so its queue never drained. On one machine the same defect cost 2% of the faults; here it cost 96%. The violations are substations' refusals of healthy zones, which masters
that far behind could not answer. With one fault a second a master still took 44% of a core, and a witness alone on its host 22% plus 26% for its emulator and tunnel. Most of that is 2,000 bids a second to each witness, under a lease of over 20 ms.

Wrong guess: that the steal time came from halted virtual cores that had to be woken. A process that spun on every core at idle priority halved the steal time of the masters' hosts, but the probe got later (11.6% against 7.7% at one fault a second, and 30% in a storm).
The hosts were simply oversubscribed.

So the order of work was: the master's time for each frame, its behavior in overload, and then the number of datagrams and wake-ups.
