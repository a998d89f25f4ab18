# An overvoltage tripped a healthy transformer

- **Found by:** an independent tester (a model), on real processes with Sampled Values.
- **Symptom:** An unloaded transformer tripped at 1.28 pu.
- **Cause:** Only the second harmonic bounded the magnetizing current, and a symmetrical one has none.
- **Fix:** The estimator also measures the fifth harmonic. Less 2% of the current and divided by 10%, it raises the terminal's error bound
  where it exceeds the bound for inrush. The third harmonic was no option, because a delta winding traps it. Volts per hertz would need the
  knee, the tap and a sound VT.
- **Cost:** One more harmonic for each sample. On 1,008 transient cases (seeds 9911 to 9913), refusals and times were unchanged with either
  core count.
- **Tests:** `emt.plant_conditions`. In 32 cases of the new class `overexcitation` (seed 21001), healthy trips fell from 6 to 0, and with
  one core from 4 to 0.
