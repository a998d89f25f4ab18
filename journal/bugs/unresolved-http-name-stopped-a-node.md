# An unresolved HTTP host name stopped a node

**Found by:** an independent tester (a model).

**Symptom:** With a host name in `admin.listen_address` and no name server, both masters exited with status 1.

**Cause:** Only the bind was retried, not the lookup.

**Fix:** The server resolves its name in the background, as peers' names are.

**Cost:** Up to 0.5 s at the start. If the name later resolves beyond loopback and there is no token, the node logs that and serves no HTTP, instead of exiting.

**Test:** `HttpHostName.MasterStartsWithoutItsNameServerAndListensLater`.
