# A refusal was never merged after its tie line had moved

**Found by:** a reviewer (a model), by reading.

**Symptom:** A substation refused a tie line's fault while the owner's masters were down, and then got files with another owner. No master's log got the refusal.

**Cause:** The new owner's masters had already skipped the entry, and the filter for the former owner now did.

**Fix:** A former area of a zone also gets the refusals that the log held at the substation's start.

**Cost:** A master that is refilled also gets some later refusals of a zone that it no longer has, as it does for a removed zone.

**Test:** `MovedZoneTest.RefusalThatWasNotMergedBeforeAMoveReachesTheAreaOfItsTime`.
