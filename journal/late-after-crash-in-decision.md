# A crash or stall during a decision made it late on long or jittery paths

**Found by** an independent tester (a model), in simulation: 0 of 30 faults were on time after a crash on paths of 8 to 9 ms, 7 of 50 with 3 ms of
jitter, and 1 of 30 after a stall with 4 ms of jitter. Each miss was reported.

**Cause.** The witnesses cannot tell a crash from a cut, so the successor waits for the holder's grants to end: a round trip, plus a margin that grows with jitter.

**Fix.** The host outlives its process. A [watchdog](../docs/authority.md#watchdog) on it revokes the daemon's right to command, and sends a
[peer grant](late-after-lost-witnesses.md) in one hop. The loss of the whole host [stays late](late-after-holder-is-cut-off.md).

| Option | Why not |
|---|---|
| An identifier and keys of its own | The files of 0.5.0 have none. It uses the master's, with a reserved sequence number, so that it does not count as a second process. |
| The master's socket | A watchdog that ends late would keep the port from the restarted master. |
| Only a pipe to detect the exit | The kernel closes it after freeing the process's memory. A robust mutex is released before that; the pipe remains as a second signal. |
| Revoke on every stall of 3 ms | `idle_failure_timeout_ms` promises no handover on a quiet grid, and each revocation leaves no standby for 40 ms. |
| Renew while the master stays dead | A master that restarts, perhaps on another host, cannot know of the renewals. Spin finds two holders (`SKIP_RENEWAL_OWNER`). |

**Cost.** One more process for each master, which wakes 4,000 times a second beside the holder. After a revocation, the former holder cannot take over for 40 ms.

**Tests.** `PeerGrant.Holder*`, whose twins `KnownLateTrips.Host*` show the result without the watchdog; `Watchdog*`;
`RandomFailures.NeverGiveTwoHoldersWithWatchdogs`; `PeerGrant.RevokedHolderResumesWhileTheWitnessesStillGrantIt`, which also shows that the checker
rejects the record once the grant is removed or starts 2 ms earlier. `spec/peer_grant.pml` covers the revocation.

**Changed tests.** A watchdog makes a kill or a pause easier, so `*.HostScope.*` repeat the tests that have one with `scope = "host"`. The planner predicts
the loss of a host, so `LatencyPrediction.*` names that scope.
