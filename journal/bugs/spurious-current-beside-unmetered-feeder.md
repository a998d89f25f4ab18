# A spurious one-core current beside an unmetered feeder tripped its line

- **Found by:** a developer (a model), with random spurious currents of 0.2 to 30 pu in one CT of the Sampled Values replay.
- **Symptom:** 165 healthy line trips in 1,500 cases, some without any fault. All were beside an unmetered feeder.
- **Cause:** Without a bus sum, a reading was suspect only if it fitted a gain error.
- **Fix:** Every other reading there needs voltages that contradict a healthy branch.
- **Test:** `OneCoreLineTest.SpuriousCurrentBesideAnUnmeteredFeederTripsNothing`.

| The voltages' residual must | Healthy trips | |
|---|---|---|
| Have a fault's size and direction | 0 of 2,000 | Refuses the recorded cable fault, whose impedance the test only guesses |
| Have its size | 25 of 2,500 | All in ground faults, with a wrong zero-sequence impedance |
| **Have its size without the zero sequence (chosen)** | 0 of 2,500 | |

**Cost:** Beside an unmetered feeder, a close-in fault and a fault of a line whose other end is open are refused. A feeder fault with a spurious
reading gives the same measurements. Of the 20 heavy faults of the `declared_unmetered` classes (seed 58101), 14 are refused instead of 6.
The fault of `LineEventTest.LineWithoutChargingDataIsEnergizedAndStaysProtected` is expected to fail with one core.
