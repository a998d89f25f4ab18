# Zones that could not trip were shown as protected

- **Found by** independent testers (models).
- **Showed as** no unprotected zone in the status, metrics and page, while faults were late: with a substation that received nothing or was over the deadline away, on the
  standby's side of a partition, with other settings on the holder alone, with substations that rejected the epoch's proof during a change of witnesses, and on a bus with an unmetered feeder.
- **Cause:** a zone counted as protected if either master had its frames. Nothing asked whether the holder's command would execute.
- **Fix:** each master needs a recent, timely answer from each substation, and the holder also needs its epoch in that substation's frames. A nomination carries the
  verdict, and the substation passes it to the other master. The standby thus lists what the holder cannot trip, unless its own relay is in time. The least of the two
  masters' metrics, and the answer of the standby alone, are therefore right too. Heartbeats name unmetered feeders.
- **Cost:** 1 byte in a nomination and in an appointment. A failure shows after up to 0.4 s. A zone that only a witness's relay reaches is listed although it may trip, since
  that path is not measured. An area with an unmetered feeder is always `degraded`.
- **Tests:** `ProtectedStatus.*`.
