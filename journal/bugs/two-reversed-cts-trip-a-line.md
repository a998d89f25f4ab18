# Two one-core CTs that reverse together can trip a line

- **Found by:** `failure_sweep --cores 1 --paired`; [earlier work](../paired-ct-failures.md) had halved it.
- **Symptom:** 4 healthy line trips in 29,329 cases with two failures (from 584000000 with `--fourier --dc-offset`, and from 585000000).
- **Cause:** Two CTs in series reverse or open in the same millisecond, near an inception, so the bus sum stays 0. For a cycle the
  phasor is then a mixture that fits no gain. In two of 17 collected cases it had settled, just outside the tolerance for a reversal.
- **Test:** `PairedFailureTest.TwoOneCoreCtsThatReverseAtAnInceptionTripNoLine` is expected to fail. The bug is open.

**Attempt.** The substation flagged a CT whose current one other terminal carries: within 5% in the phasors, or 15% in the tick currents. Such an end
needed the voltages until the currents had settled, and afterwards if it read like an open or reversed CT. That refused 16 of the 17 cases; case 586030842,
with two open CTs, remained. It also refused 4 of 800 storm faults in which nothing had failed, where none had been refused, doubled their p99 detection time,
and failed four tests of reclosing, window identifiers and inrush. It was not adopted.

**Limit of any fix.** A fault just behind the reversed CT gives every voltage and the far end the readings of a line fault at that CT. The CT reads an
infeed equal to the far end's, and its reversed partner confirms it. A rule can only refuse both.

**Cost:** None, because nothing changed.
