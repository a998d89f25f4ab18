# Wake-ups on a master's host

**This changes the testbed, not the product.**

## Problem

On 32 machines, [47 of the 53 misses beyond the probe's](causes-of-storm-misses.md#32-machines) were delays of the master or of its link emulator. Both sleep thousands of times a second, and the hypervisor must then schedule a halted virtual core again.
The probe is timed from its sending, so it has neither wake-up.

## Question for many machines

Which way of waiting shortens those delays, and does it harm the tunnel on the same cores? One machine cannot tell, because its cores never halt while it runs an area.

Alternating whole runs cannot tell either: a host's stolen time changes from 29 to 53% between two runs. So commit 12f3133d switched among 32 combinations every 250 ms, by the clock, and kept a histogram for each.
Three storms of 40 s then gave each option over 600,000 samples under the same noise.

## Options

The masters' hosts had 8 cores. One had 29 to 53% of its time stolen, and the other 6 to 7%. The master's delay is from the kernel's timestamp to its reading of a datagram, and the emulator's from the due time to the send.
A cell has the mean in microseconds, with each sample capped at 8 ms, and the share over 1 ms. Each row averages over the other factors.

| The master | Its delay, noisy host | Quiet host | The emulator's, noisy host | The probe's, noisy host |
|---|---|---|---|---|
| Sleeps, as before | 1,303; 28.9% | 125; 0.8% | 570 | 2,780 |
| Sleeps, and a second thread takes over when it is 0.2 to 0.4 ms overdue | 1,131; 25.3% | 118; 0.4% | 621 | 2,823 |
| **Polls** | 605; 13.2% | 64; 0.4% | 760 | 3,014 |
| Polls, with that second thread | 609; 12.2% | 51; 0.0% | 744 | 2,856 |

| The emulator | Its delay, noisy host | Quiet host | The master's, noisy host | The probe's, noisy host |
|---|---|---|---|---|
| One thread, as before | 1,092; 26.3% | 94; 0.9% | 855 | 2,804 |
| One backup thread | 599; 14.7% | 80; 0.2% | 938 | 2,755 |
| **Two backup threads** | 475; 10.8% | 76; 0.1% | 908 | 2,902 |
| One thread that polls | 555; 13.3% | 27; 0.2% | 910 | 3,011 |

A nice value of -5 with a scheduler slice of 0.1 ms gained nothing: over both hosts, the master's mean went from 462 to 522.

**Wrong guess:** that a second decision thread would do for the master what backups do for the emulator. It cannot take over in the middle of an iteration, which is probably where the master loses its core. It would also have ended the daemon's single decision thread.

## Decision

With six cores for each node of a master's host, the launcher lets the master poll, and gives its shard two backup threads. A master with the default scheduler polls by default anyway; the launcher had overridden that between machines.
The backups are those of [the pool on one machine](emulator-stalls.md#changes). They send only what is 0.25 ms overdue, so every datagram still gets the scenario's whole delay and loss. Under the elastic clock nothing changes.

On the noisy host, the three means together fell from 4.9 to 4.2 ms, and on the quiet one from 1.7 to 1.6. It costs about 0.8 of a core. Hosts of six cores were not measured.
The probe on the noisy host became 0.3 ms slower, which flatters the ratio of misses to the probe. So compare the misses themselves too.

## Whole runs

Slices of 250 ms could hide a cost of constant polling, so storms of 1,360 faults alternated on the same machines, which had become noisier. *Saved* counts the misses that would have been on time without the master's and the emulator's delays.

| Build, seed | Stolen on the masters' hosts; the substations' mean | Decisions after over 1 ms | The emulators' p99, ms | Missed | Saved | Probe late |
|---|---|---|---|---|---|---|
| 0.7.0, 1201 | 16, 9; 14% | 3.3% | 6.2, 1.1 | 14.9% | 24 | 8.4% |
| 0.7.0, 1202 | 32, 11; 17% | 4.9% | 9.1, 1.4 | 11.7% | 15 | 8.9% |
| 0.7.0, 1203 | 13, 9; 22% | 4.4% | 1.9, 1.2 | 30.6% | 17 | 19.7% |
| Without the change, 1201 | 11, 23; 17% | 6.7% | 2.2, 3.8 | 25.5% | | 11.2% |
| Without the change, 1202 | 13, 30; 16% | 8.2% | 2.7, 6.8 | 18.6% | 28 | 12.0% |
| Without the change, 1203 | 14, 10; 20% | 5.0% | 1.8, 1.4 | 25.5% | 24 | 14.7% |
| With it, 1201 | 6, 41; 21% | 0.5% | 0.5, 6.5 | 36.5% | | 23.3% |
| With it, 1202 | 11, 14; 19% | 0.3% | 0.9, 0.8 | 17.5% | 8 | 11.1% |
| With it, 1203 | 24, 6; 22% | 0.2% | 3.0, 0.5 | 23.2% | 9 | 16.6% |

The delays that it aims at fell as predicted, which is worth about one point. **The totals cannot show that,** because the hosts' noise moves them by ten. They were 1.4 to 1.6 times the probe's with the change, 1.6 to 2.3 without, and 1.3 to 1.8 with 0.7.0. In the two runs of seed 1201 without a count, the grid simulator's host stalled too, and it lagged by 170 and 260 ms at p99.
In the worst run, the probe of the host with 41% stolen was late for 24% of its datagrams, against 8% at 30% without polling. One run cannot tell whether polling did that; `--no-busy-polling` turns it off.

## The substations' hosts stay as they are

The misses beyond the probe's were then at the targets, so commit 9a359b83 compared their scheduling in the same way, in two storms of 40 s on two cores for each host. A factor without an effect differed by up to 24 microseconds.

| The substations | Their delay: mean; over 4 ms | The probe's | Sum of the means |
|---|---|---|---|
| **SCHED_FIFO and pinned, as before** | 278; 1.6% | 2,553; 18.1% | 2,831 |
| SCHED_FIFO, not pinned | 280; 1.6% | 2,638; 19.6% | 2,918 |
| The default scheduler, pinned | 801; 6.0% | 2,201; 13.4% | 3,002 |
| The default scheduler, not pinned | 728; 5.2% | 2,218; 13.3% | 2,946 |

The tunnel and the substations compete for the same cores, so one's gain is the other's loss. Their emulator's mean doubled with the default scheduler, from 368 to 799, and the probe gained only 50.

## What stands in the way

A polling master on the noisy host still reads 13% of its datagrams over 1 ms late, because its core is taken from it. The probe's one-way time exceeds 4 ms for 6% of its datagrams even from the quiet host. Only quieter machines remove those.

The run with the change and seed 1202 still missed 1.6 times as much as its probe. Of its 236 traced misses, 202 were late at the target, against 151 by the probe's share; 17 were the interlock's alone, and 9 were stalls between the verification and the trip signal.
