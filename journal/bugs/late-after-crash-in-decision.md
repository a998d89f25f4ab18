# A crash or stall during a decision made it late on long or jittery paths

**Found by** an independent tester (a model), in simulation: 0 of 30 faults were on time after a crash on paths of 8 to 9 ms, 7 of 50 with 3 ms of
jitter, and 1 of 30 after a stall with 4 ms of jitter. Each miss was reported.

**Cause.** The witnesses cannot tell a crash from a cut, so the successor waits for the holder's grants to end: a round trip, plus a margin that grows with jitter.

**Fix.** The host outlives its process. A [watchdog](../../docs/internals/authority.md#watchdog) on it revokes the daemon's right to command, and sends a
[peer grant](late-after-lost-witnesses.md) in one hop. The loss of the whole host [stays late](late-after-holder-is-cut-off.md).

| Option | Why not |
|---|---|
| An identifier and keys of its own | The files of 0.5.0 have none. It uses the master's, with a reserved sequence number, so that it does not count as a second process. |
| The master's socket | A watchdog that ends late would keep the port from the restarted master. |
| Only a pipe to detect the exit | The kernel closes it after freeing the process's memory. A robust mutex is released before that; the pipe remains as a second signal. |
| Revoke on every stall of 3 ms | `idle_failure_timeout_ms` promises no handover on a quiet grid, and each revocation leaves no standby for 40 ms. |
| Renew while the master stays dead | A master that restarts, perhaps on another host, cannot know of the renewals. Spin finds two holders (`SKIP_RENEWAL_OWNER`). |

**Measured** with 24 substations, two CT cores and 0.1% loss in bursts of two. A run has 50 line faults, 650 ms apart, and the holder's process fails just before the first command of each.
The simulations have the seeds 1 to 60; the real runs have seed 1, on a loaded machine. No run violated a promise, and no fault was refused.

| On time | Target | Simulated | Real processes |
|---|---|---|---|
| Crash, paths of 8 to 9 ms | 99% | 2,999 of 3,000 | 49 of 50 |
| Crash, 2 to 9 ms, 3 ms of jitter | 99% | 3,000 of 3,000 | 50 of 50 |
| Stall of 200 ms, 2 to 9 ms, 4 ms of jitter | 80% | 2,900 of 3,000 | 47 of 50 |

The two late faults of the first row were not traced. The nine failure classes ran with `WABP_FAILURE_SCOPE=host` and `--one-core-percent 0 --substations 10 24 --runs 5 --seed 8000000`,
which is only 250 faults each. Every eligible fault was on time. Of all faults beside a slow standby, 247, 245 and 245 were (crash, pause, isolation), against 247, 246 and 247 with 0.5.0.
With [3,000 faults each](../random-campaign.md#failure-classes), 68, 92 and 90 were late there, against 69, 67 and 76. All had a command path of 14 ms or more. The difference is not traced:
the pause class had 90 before the masters exchanged probes, and one scenario with 20 pauses gave both versions the same outcomes.

**Cost.** One more process for each master, which wakes 4,000 times a second beside the holder. After a revocation, the former holder cannot take over for 40 ms.

**Tests.** `PeerGrant.Holder*`, whose twins `KnownLateTrips.Host*` show the result without the watchdog; `Watchdog*`;
`RandomFailures.NeverGiveTwoHoldersWithWatchdogs`; `PeerGrant.RevokedHolderResumesWhileTheWitnessesStillGrantIt`, which also shows that the checker
rejects the record once the grant is removed or starts 2 ms earlier. `spec/peer_grant.pml` covers the revocation.

**Changed tests.** A watchdog makes a kill or a pause easier, so `*.HostScope.*` repeat the tests that have one with `scope = "host"`. The planner predicts
the loss of a host, so `LatencyPrediction.*` names that scope.
