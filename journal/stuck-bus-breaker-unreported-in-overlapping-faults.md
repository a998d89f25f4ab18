# A stuck breaker of a bus has no row during overlapping faults

**Found by:** the mixed campaign, seed 15000138, with two cores: 1 of 188,382 faults.

**Symptom:** A 9 ohm bus fault at 2,254 ms has a stuck breaker. Three line faults follow in its area within 70 ms, two with saturated CTs. The stage is neither tripped nor refused.

**Cause:** Not traced. 3fb03bd has it too. Removing events changes the draws, so the scenario could not be reduced that way.

**Fix:** None yet; none was tried.

**Test:** `KnownMisses.StuckBusBreakerIsReportedDuringOverlappingFaults`, expected to fail.
