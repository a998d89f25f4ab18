# The loss of the holder's host or links during a decision makes it late on long paths (open)

- **Found by** the failover campaigns, and listed by an independent tester (a model).
- **Showed as** 43% of such faults on time on paths of 6 to 9 ms, and 2% on 8 to 9 ms. Each miss is reported.
- **Cause:** a holder that is cut off cannot tell for a round trip to its witnesses, and may command until then.
- **Why it stays:** from 7.5 ms a path, that round trip alone takes the 15 ms, so no exclusive handover is in time ([argument](../handover-limit.md)). Below that, at most the
  1.45 ms of the timers can be gained.
- **No peer grant helps:** a host that is down or cut off sends none. A holder that granted its future in advance would need each instant granted back, which is a lease from the peer with the same round trip.
- **Tests,** expected to fail: `KnownLateTrips.HolderIsCutOffOnLongPaths`, `KnownLateTrips.Host*`.
