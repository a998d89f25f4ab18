# The dead-station stage ignored open line disconnectors

- **Found by:** an independent tester (a model), in a scenario of the breaker-and-a-half example.
- **Symptom:** The stage tripped a bay whose line to the dead station was isolated. A fault of that bay's stub tripped every line of the silent, healthy station. The checker accepted both.
- **Cause:** The stage and the checker both took every disconnector as closed.
- **Fix:** Each far end reports which of its breakers it omits, and the current that may feed its own stubs; see [the design](../unknown-positions.md#the-dead-station-stage). The checker uses the disconnectors' real states.
- **Cost:** A fault that only lines with an idle disconnector feed is refused. In `dead_station`, 153 of 160 stages were on time instead of 155.
- **Tests:** `IsolatedBay.*`, `PositionCampaign`.
