# One unresolved peer name kept a node from running

**Found by:** a developer (a model), from reading.

**Symptom:** If the host name of one substation did not resolve, both masters exited at each start, so the whole area was unprotected.

**Cause:** The transport resolved all names in its constructor.

**Fix:** Each name has a thread that retries once a second. The start waits at most 0.5 s for them, and the peer is unreachable meanwhile.
`--replace` still refuses, because the running process may know the address.

**Cost:** One thread for each host name, and up to 0.5 s at the start.

**Test:** `PeerResolverTest.*` and `UnreadyNetworkTest.MasterServesItsOtherPeersWhileOneNameDoesNotResolve`.
