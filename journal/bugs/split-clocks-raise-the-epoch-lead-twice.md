# Masters whose clocks differ raise the epoch lead twice

**Found by** the [sweep of clock offsets](../proven-offsets.md#sweep), in seeds 440065 and 440363 of 1,000. Both still show it at 8cb8d05c.

**Symptom.** One master and half of the substations are 37 to 60 ms from the others, which is outside P5's assumptions. The checker reports epochs that are ahead of their master's clock. Neither run has another violation or a healthy trip.

**Measured.** After the step of seed 440065 the epochs are 2 s ahead, and the checker allows 1 s. With 25 faults, and two changes of the holder in most seconds, the lead was still 2 s after 11 s.

**Cause,** from reading `EpochLead::compute_required_lead`. The slower master sees a new epoch of the faster one in its future, and raises the lead to 1 s. The faster one adopts that lead and selects another epoch. That is ahead again by the offset, which rounds up to 2 s.
Why it rises no further is not traced, so the checker's bound is unchanged.

**Open.** `KnownViolations.EpochLeadRisesOnceWhileHalfAnAreaIsTwoCyclesAhead` is expected to fail. It also requires a lead of at most 2 s.
