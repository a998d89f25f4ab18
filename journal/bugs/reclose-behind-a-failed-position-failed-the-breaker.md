# A sound breaker with a failed position input was taken as stuck when it reclosed onto a bus fault

- **Found by:** `station_positions`, with a missing and with a wrong position.
- **Symptom:** 120 ms after the reclose, the breaker-failure stage tripped the healthy line behind the breaker.
- **Cause:** The breaker read closed on the dead bus, so its timer waited for a masked current to return. The reclose's own window was refused, and the returning current then counted as the tripped fault's.
- **Fix:** A current that returns into a tripped bus after a dead time, and gets no new trip, is refused. Only the position tells it from a reclose.
- **Wrong guess:** Requiring a valid position. That leaves one that is stuck at closed, and the readings of CTs with two cores do not carry `has_position`.
- **Cost:** The stage of a stuck bus breaker is refused if another fault has taken its current for over 80 ms.
- **Tests:** `DoubleBusbarPosition.BreakerWithAFailedPositionThatReclosesOntoABusFaultHasNotFailed`.
