# A coupler that closed onto a fault tripped the healthy busbar

- **Found by:** an independent tester (a model), on real processes with Sampled Values and GOOSE. No release has it: 0.7.0 trips only the coupler, after 8 ms.
- **Steps:** Every bay is on busbar BA. The reserve busbar BB is dead, and still earthed. The coupler closes at 100 ms, and its position reads open for 30 ms more. No trip delay.
- **Symptom:** After 21 to 22 ms, all bays of BA tripped: 8 of 8 with a position 25 or 30 ms late or stuck open, for `abc`, `bc`, and `a` closed at 105 ms. The fault also got two `on_time` rows, 40 ms apart.
  With a position 5 or 20 ms late, or `a` closed at 100 ms, only the coupler tripped. The simulator applies no fault to a dead busbar, so it did not show this.
- **Cause:** `update_couplers` trusted the voltages 20 ms after the coupler's last idle tick, when the phasors of the two busbars still differed. That moment proved an [end fault](../unknown-positions.md), and the feeding busbar tripped.
- **Fix:** Across a coupler that reads open, the voltages must differ without a break for 25 ms after its current has settled. This also outlasts the current's phasor after an interruption.
  Taking equal voltages as proof of a closed coupler was rejected, because another tie also makes them equal.
- **Cost:** A real end fault at an open coupler trips 25 ms later. In the steps above the coupler trips after 33 ms, once its position has arrived. With a position that stays open, the fault is refused; 0.7.0 trips the coupler.
- **Test:** `BusbarMonitorTest.EndFaultOfACouplerThatReadsOpenNeedsALastingVoltageDifference`.
