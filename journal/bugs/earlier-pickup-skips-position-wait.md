# An earlier pickup skips the wait for a late position

- **Found by:** an independent tester (a model), on the real programs.
- **Symptom:** One failed CT trips a healthy line, although the position is under 30 ms late. Not every run trips, so allow six.
- **Steps:** Use one core, 220 kV, 50 Hz, and positions that are 27 ms late.
  1. The lines are AB (40 km) and BC (60 km), with a source at A (0.015 pu reactance) and a load of 1 pu at B.
     BC is open at C, and its CT there reads 0. Bus C has a fault of 0.05 pu from phases b and c to earth.
  2. At 158.3 ms, switch in a capacitor of 1 pu at B.
  3. At 219.6 ms, close BC at C, with poles a and b 0.4 and 1.2 ms late. Open it 80 ms later. BC trips. The control omits step 2.
- **Variants:** In the tester's replay, an external fault or the closing of BC at B did the same as step 2, with delays of 25 and 28 ms.
- **Cause:** [The wait for a late position](late-position-hid-an-open-ct.md) counted 30 ms from a terminal's pickup, which an earlier event may have caused.
- **Fix:** The wait is deleted. [The voltages must show](wrong-position-hid-an-open-ct.md) that the breaker is open; that file has the cost.
- **Test:** `OneCoreSwitchingTest.OpenCtThatClosesOntoABusFaultAfterAnEarlierPickupTripsNothing`. It uses the variant
  that closes BC at B, with a three-phase fault of 0.5 pu. BC tripped 24 ms after it closed at C.
