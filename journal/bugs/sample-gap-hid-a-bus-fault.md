# A bus fault inside a short gap of the samples had no row

- **Found by:** an independent tester (a model), on real processes. 0.7.0 has it too.
- **Symptom:** Main protection cleared a bus fault within a gap of 37 ms in the currents. Only the bus's lines were refused, and the history read `complete`.
- **Cause:** The refusal of a line refuses its silent or degraded bus too, but the bus was measured again by then.
- **Fix:** A zone that was still unmeasured 20 ms into that window is refused too.
- **Cost:** A healthy bus reads refused if such a gap coincides with the refusal of one of its lines.
- **Limit:** A fault inside a gap of every substation's samples has no row. Nothing measures it, and coverage bridges 64 ms.
- **Test:** `InvalidReading.ThatHidesAWholeBusFaultGivesItARow`.
