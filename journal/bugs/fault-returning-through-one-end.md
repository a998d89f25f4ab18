# With a trip delay, a fault that returns through one end could stay untripped

0.7.0 misses many too. It tripped the flashover at 200 ms in 2 of 3 runs and the reclose in 1 of 2, but on the first fault's timer, after about 57 ms.

- **Found by:** an independent tester (a model), on real processes.
- **Steps:** The trip delay is 100 ms. Line AB has a bolted `ag` fault at 100 ms, and main protection opens both ends at 140 ms. At 200 ms, pole A of "AB at B1" flashes over behind a position that has read open since 145 ms,
  or that breaker recloses with a right position. The fault stays.
- **Symptom:** `cleared_by_main`, then `late not_persistent`. Nothing trips, and no further row follows while the fault flows for 800 ms. A trip is due about 100 ms after the return.

  | Return | Missed, at ms | Tripped after 104 to 138 ms, at ms |
  |---|---|---|
  | Flashover | 185, 200 (3 of 3) | 190, 205, 210, 220, 230, 250, 300 |
  | Reclose | 200 (2 of 2), 210 | 185, 220, 250, 300, 440 |

- **Controls:** At 200 ms with a position that never read open, it trips after 104 ms. The simulator, with waveforms, misses dead times of 46 to 70 ms, and trips those of 43 and 73 ms.
- **Cause:** At each checkpoint, an open terminal copied its reference of 64 ms earlier over the older ones. After a short dead time that was the fault's current, so the returning fault showed no change in the samples,
  and the interlock found no persistent differential.
- **Fix:** [An interrupted pole's reference is 0](single-pole-reclose-is-sometimes-refused.md) from the fault's beginning on.
- **Test:** `PositionFault.FaultThatReturnsThroughOneEndTripsAfterATripDelay`.
