# A lone master that reaches at most half of its substations trips nothing (open)

- **Found by** an independent tester (a model), in simulation.
- **Showed as** 0 of 60 faults tripped with the standby dead and 20 of 40 substations cut off, also between connected substations. Each miss is reported.
- **Cause:** a witness set must be appointed by both masters, or by one and most substations.
- **Why it stays:** to this master, a dead peer looks the same as a live one beyond the cut. If a master with a minority could hold authority, both sides of a
  partition would. With one authority for the area, only one side can be chosen. Choosing the side of fixed witnesses instead would leave the area
  unprotected for as long as three of them are down. A [tie-break](../tie-break.md) now gives exactly half to the primary; the rest needs authority for each zone.
- **Tried:** a dead master's watchdog could keep renewing a peer grant. The model then has two holders once that master restarts (`SKIP_RENEWAL_OWNER` in
  `spec/peer_grant.pml`). A lock would prevent that on the same host, but not after a move to another, and a lost host grants nothing.
- **Test,** expected to fail: `KnownLateTrips.LoneMasterReachesHalfOfItsSubstations`.
