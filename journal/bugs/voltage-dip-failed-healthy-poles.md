# A voltage dip after a single-pole clearing tripped both buses

- **Found by:** an independent tester (a model), on real processes with Sampled Values.
- **Symptom:** Pole A of a line had opened. A feeder fault of phases B and C then tripped both of the line's buses as breaker failures.
- **Cause:** [An earlier fix](external-fault-in-single-pole-dead-time.md) took a loaded pole without current for proof of a three-pole trip.
  The dip took one pole's load, and the other conducted in an undervoltage.
- **Fix:** That inference is deleted. Only a pole that a trip included can be confirmed; another pole's stage is refused.
  A minimum duration would not do: an unbalanced dip can hold one load under the detector until the timer expires.
- **Test:** `BreakerMonitorTest.VoltageDipThatTakesTheLoadOfOneHealthyPoleIsNoFailure`. The tester's script and its three variants pass.
- **Cost:** If a line trips for one phase, that pole opens and another sticks, the stage is refused. One case each of
  `FaultCurrentOfAHealthyPoleIsOnlySuspectedAfterASinglePoleTrip` and `StuckPoleFailsAlthoughTheTripDidNotNameItsPhase` is therefore expected to fail.
