# A stuck breaker whose current returned had no row

- **Found by:** `station_failures`, seeds 4100827 and 5200157.
- **Symptom:** Other trips took the current from a stuck breaker. It returned 0.3 s later, and the breaker-failure stage was neither decided nor refused.
- **Cause, first seed:** A returning current is the tripped fault's if the voltage has risen, which was the sum of the faulted phases' magnitudes. In a fault between two phases one magnitude rises as the other falls: from 0.51 and 0.51 to 0.68 and 0.35 pu. The current therefore read as a reclose onto a new fault. A bolted fault at the VT would have done so with any measure.
- **Cause, second seed:** With a failed VT, the timer ended after 80 ms without current, in case the breaker had opened without a position input.
- **Fix:** The rise is that of the voltages' norm. While a valid position input reads closed, neither an unchanged nor a missing voltage ends the timer, so the stage trips or is refused.
- **Rejected:** The same without a position input. A reclose onto a fault behind a failed VT would be refused instead of tripped. Such a current stays a new fault of its zone, with that zone's row and a new timer.
- **Cost:** A needless refusal of the stage if a failed VT meets a reclose that the position does not show, as of one pole.
- **Tests:** `StationCampaign.StuckBreakerWhoseCurrentReturns*`, `BreakerMonitorTest.CurrentThatReturnsAtAnUnchangedVoltageBehindAClosedPositionIsSuspected`.
