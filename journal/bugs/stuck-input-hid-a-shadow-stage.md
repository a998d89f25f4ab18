# A stuck trip input hid a shadowed zone's stuck breaker

**Found by** an independent tester (a model).

**Symptom.** A shadowed line with a trip delay had a stuck trip input and a stuck breaker. The stage had no row.

**Cause.** The shadow trip started the timer only if the inputs were invalid. A stuck input stays valid, but its early edge disqualifies the relay's trip. Inputs that dropped early did the same.

**Fix.** The shadow trip is kept for 1 s, and starts the timer whenever the inputs have not, if they are invalid or any has been asserted since the fault began. With a trip delay it also does so if another breaker of the zone has opened.

**Rejected.** Starting it always. A fault that only zone 2 clears would then read as the failure of two sound breakers, which never had a trip.

**Cost.** With a trip delay, a line end that zone 2 clears after the other end has opened reads as an inhibited stage.

**Tests.** `BackupDuty.ShadowTripStartsTheTimerBesideAStuckInput`, `BackupDuty.ShadowModeTakesNoSlowRelayForAFailedBreaker*`.
