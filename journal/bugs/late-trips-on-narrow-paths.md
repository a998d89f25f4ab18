# A storm on narrow paths makes a few trips late

**Found by** `GoodClocks.AsymmetryAndQueueingDelayNoFault`, which had 99 of 100 faults on time at 7be0ad6, and passed before and after.

**Cause.** Both masters decided in time, but no master was granted authority from 4,853 to 4,866 ms, and the one that commanded only from 4,871 ms. On paths of 10 Mbit/s, a witness's grants
share a queue with its frames. That run had ten handovers without any failure.

**Measured** with `narrow_paths.toml` and the seeds 101 to 112, which have 1,200 faults:

| Build | Not on time | Handovers |
|---|---|---|
| 3fb03bd | 7 | 78 |
| deda59c | 17 | 117 |
| 7be0ad6 | 17 | 117 |
| 7be0ad6 without the masters' probes, and with one decision tick in a notice | 11 | 89 |

A second comparison on those seeds gave 14 misses and 128 handovers with 0.5.0, 16 and 122 with 0.6.0, and 9 and 92 without probes. The probes share no queue with the grants,
but shift the send times and the random draws. Two copies of a critical frame instead of four gave 4 and 64; that was not adopted, because the copies protect a handover against loss.

The test's seed passed by chance, and had 96 to 100 faults on time in the variants of the [interlock](../persistence-interlock.md), whose records are 3 bytes longer. The test is about clock supervision, so its
scenario briefly had `failure_timeout_ms = 20`, with which the seeds 1 to 3 had no handover and every fault on time. A review rejected that change of timing. The default is restored, and 100 of 100 is an expected failure.

**Open.** Sending grants ahead of frames in the path's queue is the fix to try.

**Test.** `KnownMisses.StormOnLowBandwidthPathsHasLateTrips`, expected to fail. It shortens the run to one storm of 20 faults in 200 ms, in which six of the seeds 101 to 108 have a late trip.
It stops at the first such seed. Its control at 100 Mbit/s has every fault on time.
