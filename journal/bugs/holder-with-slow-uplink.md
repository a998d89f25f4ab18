# Authority stayed with, or went to, a master that could not meet the deadline

- **Found by** an independent tester (a model).
- **Showed as** 8 of 8 faults late beside a healthy standby, when only the holder's outgoing datagrams were delayed by 14 ms. One cut path also moved
  authority to a standby whose paths all took 16 to 18 ms.
- **Cause:** masters were compared by the substations that they heard at all, and then by the delay of frames. Only the other direction counts against the deadline.
- **Fix:** an appointment states its nomination's delay, and only substations that commands reach in time are counted. Ties go to the shorter round trip.
  A path within 1.25 ms of the deadline counts for the holder but not for its successor, so jitter moves nothing.
- **Options:** the heartbeats' minimum delay takes 350 ms to rise, and is withheld while a clock is distrusted. `past_deadline` acknowledgements arrive only
  after a fault was lost, and say nothing of the standby.
- **Two more cases** came from the tests and the new `lasting_paths` campaign:
  - A primary whose bids took over about 75 ms kept the witnesses without ever holding. It now stops bidding at 40 ms.
  - A late holder kept witnesses that its healthy peer could not hear (seed 86). A master that alone reaches most substations may now replace them.
    The detour counts for the holder: without it, a holder that was only cut from most substations lost a working tenure, with a gap of 328 ms.
    The late holder reinstates no planned witness, which had undone that replacement.
    Exclusion does not depend on who proposes a set: `spec/membership.pml` lets either master do so at any time.
- **Cost:** 11 bytes in a bid and in its answer, 9 in a nomination and 8 in an appointment. A slow uplink takes up to 0.5 s to move authority.
- **Tests:** `SlowPath.*`, `LastingPaths.*`.
