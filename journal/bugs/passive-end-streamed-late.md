# A line end that did not pick up sent only its idle frames

- **Found by:** the project's own campaigns.
- **Symptoms:** A weak fault of 11 ms on a line with a dead far end had no row (`backup_duty`, seed 850673). A fault of 30 ms on a radial line with an open end tripped after 30 to 42 ms, or was refused as `alignment_unverified`, by its phase.
- **Cause:** An end that is open or has no infeed does not pick up. It streamed only once a master had seen a fault in one of its 60 ticks a second, and had asked for it.
- **Fix:** It also streams while its far end's records show a differential, and begins with its last 32 ticks.
- **Wrong guess:** Sending those ticks for the open ends that the masters name was not enough. The dead end's breaker was closed, and no master ever asked it to stream.
- **Result:** The radial line's fault trips after 29 to 30 ms at each of six phases.
- **Cost:** Up to two blocks for each such end and fault.
- **Limit:** If the ends cannot reach each other, it is as before.
- **Tests:** `simulation.BackupDutyCampaign.WeakFaultOnAnOpenEndedLineHasARow`, `simulation.PassiveEnd.ShortFaultOnARadialLineWithAnOpenEndTrips`.
