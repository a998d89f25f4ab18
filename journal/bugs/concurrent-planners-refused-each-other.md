# Concurrent planners refused each other's revisions

**Found by** CI, where `InterruptedChange.AnEditAfterTheInterruptionIsNotOverwritten` failed once, and traced by an independent tester (a model).

**Symptom.** With three planners on plans with the default ports, 39 of 4,725 dry runs ended with status 2, "may be blocked". Alone, none of 1,240 did.

**Cause.** The block check told a stopped loopback master from a running one by binding its port. A second planner that bound the port in
that instant took the first for a running master. A master that started then found its port busy.

**Fix.** The check reads the kernel's table of UDP sockets, which has no side effect.

| Option | Result |
|---|---|
| Bind with `SO_REUSEADDR` | Planners no longer collide, but a starting master still can |
| `sock_diag` | Exact, but needs the module `udp_diag` |
| The data directory's lock | Misses a loopback master whose data directory is elsewhere, which is why the port is probed |
| `/proc/net/udp` | Chosen. A read can skip a row at a page boundary if another socket closes, so three passes must all lack the port |

**Elsewhere.** A reader of `http.address` takes a shared lock for an instant, which can make the daemon's exclusive lock fail. The daemon
then publishes a marker instead, and tries again at its next status sample, so nothing is lost.

**Tests.** `ReleasedPlan.BlockCheckBindsNoPortThatAnotherPlannerOrAMasterNeeds`, `SocketTableTest.*`.
