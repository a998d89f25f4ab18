# A bus fault through an open one-core CT had no row in its own zone

- **Found by:** a developer (a model), in replay. It has not been run on the real programs.
- **Symptom:** Line AB was the only infeed of the unloaded bus A, and its one core at A read 0. A ground fault of A was refused only as a fault of AB.
- **Cause:** The bus's measured currents still balance, so the CT counted as verified. The line is refused because that CT may be open, but only the bus behind an unverified CT was refused with it.
- **Fix:** So is the bus behind a closed one-core end that has lost its voltage without a change of its current.
- **Tried:** Without the undervoltage, a weak fault of a radial line refused its healthy bus too. The test's weaker bus faults, through up to 1 pu, have their row regardless.
- **Test:** `UnreportedFaultTest.BusFaultThroughAnOpenOneCoreCtIsReportedInItsZone`.
- **Cost:** A refused line fault next to such an end gives the same readings, and so a second refusal. No trip changes, because a bus with one core never trips.
