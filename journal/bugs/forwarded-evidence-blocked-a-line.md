# Forwarded evidence blocked a line's trips

**Found by:** an independent tester (a model).

**Symptom:** With one end cut from the holder, the third and later faults of a line did not trip.

**Cause:** The holder had only the forwarded records of faults, and took two of them, seconds apart, for a standing differential current.

**Fix:** A gap between samples restarts the period.

**Test:** `ForwardedEvidenceTest.RepeatedFaultsBehindACutAreNoStandingDifferential`.
